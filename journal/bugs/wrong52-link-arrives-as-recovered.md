# A hard-linked log arrived again as `recovered-HASH`

**Found by** an independent tester (a model): a logger wrote to the original while its link in the outbox waited for deletion.

**Cause.** [The deletion](wrong23-hard-link-duplicates.md) failed on the open file after its name had been forgotten, so the next scan took it for the remains of a crash.

**Fix.** A staged file that has another link is deleted, and one with a writer keeps its name in memory.

**Test.** `PeerOutboxTest.DeletesALinkWhoseOriginalIsWrittenAfterTheConfirmation`.
