# Each shard filled a multipoint radio by itself

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** A post with four shards wrote 174 to 188 kbit/s to a radio of 48.

**Cause.** Only peers with a configured serial path were kept on the first shard, and each shard has its own pacer.

**Fix.** A peer that is heard on a multipoint radio moves to the first shard, which restarts its session once. Keeping
every certified peer there would have put a whole fleet on one thread.

**Tests.** `DiscoveryTest.PeerOnAMultipointRadioBelongsToThePrimaryShard`, with shards. Cases: `network-shards-overrun-multipoint-radio`.
