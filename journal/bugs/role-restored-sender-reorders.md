# A restored sender reorders its uploads to the role

**Found** by an independent tester (a model), in an audit of 12 daemons (0527180). A vehicle's messages 1304 to 1416 had been read at the first post. That post stopped, and
the second read messages 1453 to 1504. The vehicle then returned with a disk from before those acknowledgements, and the second post got 25 of the earlier messages after 1504.
Each was marked as a possible repeat, and none was lost.

**Probable cause.** Only the first post knows of the acknowledgements, and the second takes the old epoch for a new one. The code was not traced.

**Test.** The case `role-restored-sender-reorders`, with two messages.
