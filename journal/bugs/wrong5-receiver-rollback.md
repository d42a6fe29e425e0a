# A restored receiver repeated acknowledged messages

**Found by.** An independent tester (a model).

**How it showed.** Its inbox opened after 5 or 30 s without the sender's watermarks.

**Cause.** A timeout stood in for evidence.

**Fix.** Without proof of being current, an inbox waits for its peer.

**Attempts and cost.** See [the closed inbox](store-inbox-closed-after-reboot.md).

**Test.** `BulkRecoveryTest.RolledBackReceiverWaitsForThePeerHoweverLongThatTakes`; the case `data-receiver-rollback`.
