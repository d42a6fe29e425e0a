# A node's own upload kept its video stopped

**Found by** an independent tester (a model). In 2 of about 200 restarts, a stream stopped for 4 to 5 s while the same node's bulk used 16 Mbit/s of the mesh.

**Cause.** After a queue, a stream without a lease waits for a random time, to leave capacity to other senders' video. The node's own bulk took that capacity, and nothing ended the wait.

**Fix.** The wait ends when default and bulk traffic to the same peer uses more than the stream needs.

**Test.** The scenario `video-beside-own-bulk`, which provokes the wait with short stalls. Its longest freeze in 12 seeds fell from 4.9 to 1.0 s.

**The case could not start.** `overload-bulk-stops-video-after-restart` imported its links from a script that was never in the repository, and the
failed import's exit status of 1 read as "the bug shows". It now defines the reference mesh, LTE and satellite itself. The original settings are lost, so it is not
known that the race shows on these. `test_table.py` now executes the imports of every case.
