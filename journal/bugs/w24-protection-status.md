# A stream was shown as protected without its parity

**Found** while fixing [HANG29](hang29-parity-loop.md). With `survive_link_loss` and a second link too slow for the parity, status still reported `parity`.

**Cause.** A stream counted as unprotected only if a block came near its deadline without that parity. A block that the first link delivered promptly never did.

**Fix.** A block that arrives before the second path has taken its parity counts too.

**Left.** Without `survive_link_loss`, a stream survives the loss of a link by resends, and status says `failover`.

**Test.** `ClassIsolationTest.ParityForLinkLossNeitherLoopsNorWaitsBesideAVerySlowLink`.
