# Messages expired although their renamed addressee was online

**Found by** two independent testers (models), in the first version of the fix for swapped names. The messages waited under `engine-8~1`, and the
sender never met engine-9.

**Cause.** The demand for connections had only names, and the key's new name was unknown.

**Fix.** The store reports such keys, and the engine looks them up.

**Tests.** `ConnectionDemandTest.FindsAKeyWhoseNameIsUnknown`, `BulkSuccessionTest.MessageWaitsForItsKeyWhenTwoVehiclesSwapNames`; the cases
`store-renumbered-peer-never-sought` and `client-renumbered-peer-never-looked-up`.
