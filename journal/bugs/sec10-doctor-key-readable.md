# `doctor` passed a private key that other users could read

**Found by.** An independent tester (a model).

**How it showed.** A key with mode 0640, or one that an ordinary user owned, was reported as `ok`.

**Cause.** The check omitted the group's read bit and the owner.

**Fix.** Any permission for the group or others is a warning, as is an owner other than root and the daemon's user. The group's
bits are the mask of an access control list, so they cover that too.

**Attempts and cost.** A key that only a group of the daemon's own can read is a warning too, because a group's members cannot be
listed reliably.

**Test.** `DoctorKeyTest.PassesOnlyKeyThatNoOtherUserCanReadOrChange`; the cases `guard-doctor-key-readable` and
`operator-doctor-group-key`.
