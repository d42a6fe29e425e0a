# On a full disk, four slow readers blocked every other inbox read

**Found by** an independent tester (a model). A read of 6 bytes had no answer for as long as four clients read 4 MiB at 20 kB/s.

**Cause.** A slow client's response moves to a temporary file, which frees its memory. If that file could not be written, the response kept
its part of the read budget, for which every read waits.

**Fix.** While a read waits for that budget, a response that has kept its part for three checks, a second apart, is cut.
Its message stays in the inbox.

**Rejected.** Cutting at the failed write would also cut clients that delay nobody. A separate budget for small messages would leave large ones blocked.

**Cost.** On a full disk, a third slow reader of a 4 MiB message may have to read it again.

**The first version** took the three checks as proof that the write had failed. A reviewer (a model) stalled the disk for 5 s, and responses were cut
although no other read could have proceeded. The cut now needs the write's error. The case `operator-stalled-disk-cuts-progressing-readers` shows that.

**Test.** `BulkRoutesTest.SlowReadersDelayNoOtherReadWhileNoTemporaryFileCanBeWritten`.
