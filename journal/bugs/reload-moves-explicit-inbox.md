# A reload of `state_directory` moved an explicit inbox

**Found by** an independent tester (a model). With `inbox_directory = "/data/inbox"`, a reload that set `state_directory = "/data"` sent
files to the old state directory until the restart, and left them there.

**Cause.** The reload recognized the default inbox by its value, so an explicit one with the same value followed the deferred key.

**Fix.** The configuration records whether the key was written. **Test.** `KeepRestartKeys.KeepsAnExplicitInboxInsideTheNewStateDirectory`.
