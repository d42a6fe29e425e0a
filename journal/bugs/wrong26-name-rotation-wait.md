# A wrong name after a resumption, files in a rotated inbox, and a lasting failure of `wait --bulk`

**Found by** an independent tester (a model).

**The name.** The ledger did not keep the name under which a file was published. It now stores another name before the
rename, so a crash cannot separate the two. All collisions of a batch share that commit. An entry of 0.1.0 has no name,
and reports the sender's. Test: `PartialFileTest.RemembersTheNameOfAFileAlsoAfterAFailedSync`.

**The rotation.** The receiver identified the inbox by `.kestrel` alone, and kept the archive open. It now checks the
root too. Test: `PartialFileTest.ContinuesInTheNewInboxAfterARotation`.

**The wait.** An interrupted command's request expired in the store. Requests are no longer stored, and the migration
deletes those of 0.1.0 when they expire. Test: `StoreMigrationTest`.
