# A campaign's meshes are full (MISS94)

**Open. Found** by the first complete run of `scenarios/campaign.toml`. [campaign-scale.md](../campaign-scale.md#the-whole-campaign) has the figures, the use of the airtime and the attempts.

**Cause.** Three talkers, the positions, a few relayed commands and the upkeep of sessions need all the airtime of a division with five hops. Commands and voice that also cross LTE have under 40 ms for queues.

**Not traced.** A listener at the end of a mesh once heard nothing for 7 s.

**Test.** The case `campaign-division-is-full` is expected to fail.
