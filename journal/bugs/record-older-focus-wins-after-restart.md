# An older video focus overrode the latest after its issuer's restart

**Found** by an independent tester (a model). In a partition, one post set the focus twice, and another set it later and restarted. After the partition, every node had the older focus.

**Cause.** Only an issuer that knows the exact time of its command raises its counter above an earlier one's. The stored focus had only its age, which omits the downtime.

**Fix.** The file also has the time of its write and the boot id. In the same boot, the time is restored exactly, and the issuer keeps its right. Restoring that right without the time was rejected by analysis: after a long stop, an old focus would pass for a new one. So [a reboot still has the bug](record-older-focus-wins-after-reboot.md).

**Test.** `VideoFocusTest.OnlyTheLaterChoiceWinsAfterItsIssuerRestarts`.
