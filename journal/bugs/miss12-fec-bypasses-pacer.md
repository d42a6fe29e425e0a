# A lower class under `fec` blocked commands on a radio

**Found by** two independent testers (models). One datagram of 1,200 bytes every 2 s cost 10% of the commands, and bulk after a failover 18%.

**Cause.** `BlockSender` wrote all fragments of a shard, or all pieces of a parity symbol, after one turn at the pacer.

**Fix.** Each fragment takes a turn of its own, and the shard counts as reported with its last fragment. Where parity would take several frames, the missing sources are resent instead. Video, which never uses a radio, is unchanged.

**Cost.** Large packets on a radio are repaired by resends and not by parity.

**Tests.** `ClassIsolationTest.LargePacketsUnderFecLetCommandsPassOnARadio`, `ClassIsolationTest.BulkUnderFecLetsCommandsPassAfterAFailoverToTheRadio`.
