# A member with several shards delivered a renamed sender's positions twice

**Found** by an independent tester (a model): 2 or 3 positions at each rename.

**Cause.** The sender's new `PeerId` belonged to another shard, whose stream merger had not seen the repeated packets.

**Fix.** All mergers are on the primary shard. See [the design](../group-receive-path.md).

**Tests.** The case, and `RandomIdentityTest` in `engine.sharded`.
