# A key that was signed again with `--spare` did not get the waiting messages

**Found by** an independent tester (a model), in the fix for swapped names. After `--no-spare` and then `--spare`, the node got the files, and the
messages stayed under `NAME~1`.

**Cause.** A new key's certificate omitted a list that had every former key, and only a list moves messages that already wait.

**Fix.** `--spare` always writes the list. No release had this bug.

**Tests.** `SpareSigningTest.KeyThatIsSignedAgainAsASpareListsTheFormerKey`; the case `store-spare-signed-again-gets-no-messages`.
