# `examples/adaptive_video.py` exited when the daemon restarted

**Found by.** An independent tester (a model), as a lead.

**How it showed.** A restart of the drone's daemon ended the video for good.

**Cause.** The program took the end of the rate stream for the end of its work.

**Fix.** After its first report it keeps encoding at its last bit rate, and reconnects four times a second. A wrong socket path at the start, or a peer that the daemon
does not have, is still an error.

**Test.** `RecipeTest.test_video_that_follows_the_links` restarts the sender's daemon.
