# A repeat lost its mark when its sender was wiped

**Found by.** An independent tester (a model).

**How it showed.** Messages that a restored inbox had received again were returned without `Kestrel-Possible-Repeat`.

**Cause.** The mark was computed from a posting number that falls when the sender no longer holds the messages.

**Fix.** The messages that the inbox holds when the number falls keep the earlier one.

**Attempts and cost.** A flag in each row was rejected: a message can arrive before the number does.

**Test.** `BulkRebootTest.RepeatKeepsItsMarkWhenItsSenderIsWiped`; the case of this name.
