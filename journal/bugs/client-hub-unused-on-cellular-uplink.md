# Group video crossed a cellular uplink once for each member

**Found** by an independent tester (a model): the uplink carried 4.14 times the video for four members.

**Cause.** A metered link, or one with a subnet, ruled the hub out.

**Fix.** The sender names any quick hub. Only members within the subnet count as sharing its medium. See [the design](../video-hub.md).

**Test.** `VideoUplinkTest`.
