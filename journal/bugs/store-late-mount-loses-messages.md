# A late mount hid confirmed messages without a report

**Found by.** An independent tester (a model).

**How it showed.** Three messages that were confirmed before the state disk was mounted never arrived, and `lost_messages` was 0.

**Cause.** The loss was the difference of two totals, so the mounted store's own messages hid it.

**Fix.** The loss is counted for each epoch, and each stream's next message is marked as following a gap.

**Attempts and cost.** The messages stay hidden under the mount point; the daemon cannot reach them. A service should require the mount.

**Test.** `BulkLateMountTest`; the case of this name.

**After an unmount** (a reviewer's lead). The count stayed although the hidden store had returned with its messages. The daemon now remembers what was missing
from each epoch, and subtracts what returns. `BulkLateMountTest.MessagesThatAnUnmountUncoversAreNotLost` shows it.
