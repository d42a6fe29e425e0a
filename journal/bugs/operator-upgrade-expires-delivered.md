# An upgrade expired delivered messages

**Found by.** An independent tester (a model).

**How it showed.** Messages before 16 expired runs went from `delivered` to `expired`, and a retry repeated them.

**Cause.** Any forgotten range voided the sender's own record of a delivery.

**Fix.** That happens only up to where the receiver has lost messages.

**Attempts and cost.** The first version missed a restored receiver that deletes messages by the sender's watermark, which one
seed in 2,000 showed.

**Test.** `BulkStreamRecordTest.DeliveredMessageStaysDeliveredHoweverManyLaterOnesExpire`; the case of this name.
