# Certified peers did not count toward the number of shards

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** A post with 401 stored certificates ran one data-plane thread.

**Cause.** Only `[[peer]]` tables were counted.

**Fix.** The stored certificates count too. The number is still fixed at the start, and a stalled disk delays the start
by a further 500 ms.

**Tests.** The test of `choose_shard_count`. Cases: `network-certified-peers-get-no-shards`.
