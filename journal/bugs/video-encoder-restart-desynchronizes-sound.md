# After an encoder's restart, a new player's sound and picture were days apart

**Found** by an independent tester (a model): ffmpeg placed them over 500,000 s apart.

**Cause.** The splicer shifts a restarted encoder's timestamps, but its RTCP sender reports kept the original ones. [Hiding restarts before the first switch](client-fallback-shows-encoder-restart.md) made that common.

**Fix.** A sender report on the stream's port or the next one gets the output's SSRC and clock. Reports on any other port stay as they are.

**Test.** `VideoFallbackTest.ARestartedEncodersReportsHaveTheSsrcAndClockOfTheOutput`.
