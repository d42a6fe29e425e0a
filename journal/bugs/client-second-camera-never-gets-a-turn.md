# A second camera of one drone never got a turn

**Found** by an independent tester (a model): one of two equal streams delivered 0 of 13,275 packets in 75 s.

**Cause.** A stream was refused while others to the same peer ran, and without an allocator nothing made those stop.

**Fix.** After 10 s, a running stream leaves room for one of equal priority that has waited as long, if that frees enough. Each change leaves the link idle for up to one group of pictures.

**Test.** `VideoHubTest.StreamsOfEqualPriorityTakeTurnsOnAViewersLink`.
