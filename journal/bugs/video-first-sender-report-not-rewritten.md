# A restarted encoder's first report put picture and sound hours apart

**Found** by an independent tester (a model), in 4 of 4 runs with FFmpeg. No release had it.

**Cause.** FFmpeg sends its first sender report before its first RTP packet. The report passed unchanged, because the offsets that hide the restart were not known yet, and the RTP packets were then rewritten.

**Fix.** While a spliced stream's main encoder is silent, a report of another SSRC on its ports is dropped.

**Cost.** The player aligns the sound only at the next report, about 5 s later.

**Test.** `VideoFallbackTest.ARestartedEncodersReportsHaveTheSsrcAndClockOfTheOutput`.
