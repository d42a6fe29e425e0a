# The manual's loop for sensor records ended at a daemon restart

**Found by.** An independent tester (a model).

**How it showed.** It exited with 0, and read nothing more.

**Cause.** The request was the loop's condition, so any failure ended it.

**Fix.** The loop waits a second after a failure, and continues.

**Test.** `system.RecipeTest` (`test_sensor_records`); the case `operator-sensor-recipe-exits-on-restart`.
