# A revoked guest returned to the groups after restarts

**Found by** an independent tester (a model). It heard and delivered 50 of 50 voice packets.

**Cause.** Its own agency gave it the link key, and the exclusion was only in memory.

**Fix.** The revoked certificate is stored, and our nodes keep the key from other agencies until its own revokes it. See
[group-exclusion.md](../group-exclusion.md) for the cost.

**Test.** `RevocationTest.ARevokedGuestStaysExcludedAfterRestartsAlthoughItsOwnAgencyAcceptsIt`.
