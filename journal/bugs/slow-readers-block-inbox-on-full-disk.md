# On a full disk, four slow readers blocked every other inbox read

**Found by** an independent tester (a model). A read of 6 bytes had no answer for as long as four clients read 4 MiB at 20 kB/s.

**Cause.** A slow client's response moves to a temporary file, which frees its memory. If that file could not be written, the response kept
its part of the read budget, for which every read waits.

**Fix.** While a read waits for that budget, a response that has kept its part for three checks, a second apart, is cut.
Its message stays in the inbox.

**Rejected.** Cutting at the failed write would also cut clients that delay nobody. A separate budget for small messages would leave large ones blocked.

**Cost.** On a full disk, a third slow reader of a 4 MiB message may have to read it again. A reviewer (a model) showed the same on a disk that
stalls for 5 s, where the write is only pending. That stays: the other reads cannot proceed during the stall either way, but no result tells when it will end.

**Test.** `BulkRoutesTest.SlowReadersDelayNoOtherReadWhileNoTemporaryFileCanBeWritten`.
