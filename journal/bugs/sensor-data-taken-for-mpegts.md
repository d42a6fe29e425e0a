# Sensor data was taken for MPEG-TS, and never crossed the radio

**Found by.** An independent tester (a model). Version 0.1.0 did not have it.

**How it showed.** Of 15 datagrams of air pressures as 32-bit floats, none arrived.

**Cause.** Four bytes of 0x47, 188 apart, made any flow video. The odds assumed random bytes, but every float from 32,768 to
131,071 has that high byte.

**Fix.** Content decides only on a media port or with a video DSCP, as in 0.1.0.

**Attempts and cost.** Checking continuity counters would make the guess rarer and leave it a guess. Video on another port needs a
rule, as before.

**Test.** `MediaDetectorTest.LeavesAnyContentOnOtherPortsInTheDefaultClass`; the case `network-sensor-data-taken-for-mpegts`.
