# A metered link lost commands

**Found by** an independent tester (a model), in four cases. [The deadline rule](../deadline-rule.md) and the ping after
an inbound silence had fixed three. In the fourth, the first command on a metered satellite that had returned was lost.

**Cause.** The sender did probe the dead path with that command. But for 800 ms a path that has returned sets no
reference at the receiver, so that packets on a slower path stay valid. With no other path, only the causal bound was
left, and it is twice the satellite's delay.

**Fix.** Paths that have just returned set the reference if no other does.

**Test.** `SlowPathTest.FirstCommandCrossesAMeteredLinkThatHasReturned`, for delays of 20 to 600 ms.
