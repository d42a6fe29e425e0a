# Group commands arrived twice after a rename, a new key or a standby's start

**Found** by an independent tester (a model): 2 or 3 commands and 64 `default` packets arrived twice.

**Cause.** The sender keeps 3 s of unicast copies for members that connect late, and noted by `PeerId` who had got each.
Those changes give a running member a new `PeerId`.

**Fix.** It notes the member's tag and its process's instance. See [the design](../group-receive-path.md).

**Tests.** `GroupDuplicateTest.ARenameOrANewKeyReplaysNothing` and `RandomIdentityTest`.
