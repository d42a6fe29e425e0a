# A post on a slow link kept group video from viewers on fast ones

**Found** by a developer (a model), in a simulation: with a member post on 1 or 3.5 Mbit/s, two viewers decoded nothing of 2 Mbit/s. Without the post, they decoded all.

**Cause.** The sender chose the hub by its delay alone.

**Fix.** After 20 s of shedding, it tries direct copies. Those 20 s are still lost. See [the design](../video-hub.md).

**Test.** `VideoHubTest.ASenderMakesTheCopiesItselfIfTheHubsDownlinkIsWeak`, and `NoDirectCopyOutlastsADipOfTheSendersUplink` for the return.
