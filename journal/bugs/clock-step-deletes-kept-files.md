# A step of the sender's wall clock deleted its kept files (LOSS53)

**Found by** the audit of real daemons: a clock stepped forward, the sender restarted, and the receiver was wiped 20 s later. Six of 17 files were never offered again.

**Cause.** A manifest had wall times. A step within one run was handled, but after a restart it counted as age.

**A wrong guess.** The deletion waits for the peer's answer after the expiry, so a wrong clock seemed harmless. But that answer then comes at once, and the protection is the hour before it.

**Fix.** Each keep directory has a clock that runs only while the daemon does. A start continues from the latest time in its manifests, and one header saves the time 60 times in each `keep_sent_s`. That is manifest format 2. The wall times of
format 1 are read as that clock's. Time without power no longer counts, so files stay longer on a vehicle that is mostly off.

**Test.** `KeptFilesTest.AgeLastsThroughARestartWhateverTheWallClockDoes`.
