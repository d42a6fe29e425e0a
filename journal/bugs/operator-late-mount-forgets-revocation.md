# A disk that was mounted late made a drone obey a revoked pilot

**Found by** an independent tester (a model). 100 of 100 commands arrived, with no alert.

**Cause.** A missing file counted as empty, and was read once.

**Fix.** A file that appears is merged ([state-files.md](../state-files.md)). A second tester found that the first fix
lost what was learned before the mount, did not write a vanished file again, and voided the store's record of a clean
stop.

**Test.** `PolicyManagerTest.MergesTheFileOfADiskThatIsMountedLate`, `WritesAFileAgainThatHasVanished` and
`StateFileTest.*`.
