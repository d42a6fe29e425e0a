# Vehicles that joined stalled a large file at the post

**Found by** an independent tester (a model). After 6 GiB, a join every 2 s cut the rate from 460 to under 20 MB/s.

**Cause.** Each change of the peers closed the inbox and dropped its hashers, so the file was read again from its start.

**Fix.** The open inbox binds the new peers, and keeps the hashers.

**Tests.** `ReceiverTest.PeerThatJoinsCausesNoReadOfAnUnfinishedFile`; the case `store-joins-stall-large-file`.
