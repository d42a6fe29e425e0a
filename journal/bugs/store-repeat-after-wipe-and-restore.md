# A sender that was wiped and then restored repeated messages without a mark

**Found by.** The random bulk test, once its checker required the mark after the loss of both disks.

**How it showed.** A wiped receiver first met its sender's empty store, and then that sender's backup. Acknowledged messages arrived again without `Kestrel-Possible-Repeat`.

**Cause.** The posting number up to which messages are marked could only fall, and the empty store had set it to 0.

**Fix.** A change of the peer's store id takes that store's number. The id is saved with that number; noting the change only in memory lost it to a restart, at 3 of 10,000 seeds. The cost is the mark on messages that a restored sender held.

**The checker.** It now requires the mark on any repeat under the same id, a gap mark for each loss of which a remaining disk has evidence, and the order of messages that a
restored sender still holds. What it still allows:

| Allowed | Reason |
| --- | --- |
| An unmarked repost under a new id, or an unmarked gap | Every disk with evidence is lost. |
| An early expiry after a clock jump across a reboot | [No clock measures the time](w17-clock-jump.md). |
| `expired` within the lifetime for a message that was purged before its sender's restore | The lost disk held the only record of the purge. The receiver has counted the message and passed it, so sending it unasked would break the order, and `stored` would be false. |

**Test.** `BulkRepostTest.RepeatIsMarkedIfItsSenderIsWipedAndThenRestored`, and the random test.
