# Frames of zeros, and a faulty peer's work

**Found by** a review of the cryptography and of the fuzzer's limits.

**Cause.** A key at its frame limit erased each frame, which was sent anyway. And a record of a few bytes could cause an elimination over 384 equations, or a scan of 30,000 slots, without limit.

**Fix.** `Session::seal` reports the limit, and the frame is not sent. Each class of each peer has a budget for the decoding and scanning that exceed 128 times the size of its records. While it is exhausted, that class's records are refused.

**Cost.** None measured: a correct sender stays within the allowance for its records.

**Tests.** `FrameLimitTest`, `CodedBacklogTest.SmallParityThatCausesMuchEliminationIsRefused`, `CodedBacklogTest.SmallRecordsThatCauseScansOfTheWindowAreRefused`.
