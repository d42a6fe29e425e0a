# After a restart, `kestrel send --to post` sent everything to another post

**Found by** an independent tester (a model). The repeated command skipped 0 of 10 files, although their post had never failed.

**Cause.** The choice was saved only in an attribute of `OUTBOX/post`, and this node had no outbox.

**Fix.** It is saved in `STATE_DIRECTORY/file-carrier`. The first start moves the attribute there.

**Tests.** `RoleChannelTest.ChoiceOfAPostIsReportedForTheNextRun`; the case `store-send-changes-post-after-restart`.
