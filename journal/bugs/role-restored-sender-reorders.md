# A restored sender reorders its uploads to the role

**Found** by an independent tester (a model), in an audit of 12 daemons (0527180). A vehicle's messages 1304 to 1416 had been read at the first post. That post stopped, and
the second read messages 1453 to 1504. The vehicle then returned with a disk from before those acknowledgements, and the second post got 25 of the earlier messages after 1504.
Each was marked as a possible repeat, and none was lost.

**Cause.** The second post had never heard of the earlier epoch, because a sender announces only unfinished ones. It took the restored epoch for a new one.

**Fix.** After a change of the carrier, the sender names the consumed epochs before each one that it announces, up to 64 for a stream, in 10 bytes each. The post records
them, and skips their messages if they are announced again. The restored sender then reports those as expired, with `may_have_arrived`. A sender that returns from an
image more than 64 runs old can still reorder. [The choice of the post](../role-carrier.md) has the options.

**Tests.** `BulkRoleTest.RestoredSenderDoesNotSendAnEarlierEpochAfterALaterOne`; the case `role-restored-sender-reorders`.
