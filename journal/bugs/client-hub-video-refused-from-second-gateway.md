# A viewer refused a LAN camera's video while one of its two gateways was off

**Found** by an independent tester (a model): 523 of 523 packets counted as `wrong_source`.

**Cause.** The viewer accepted a hub's copy only if it had subscribed for the first peer of the source's route.

**Fix.** A subscription for any peer of that route counts. See [the design](../group-receive-path.md).

**Test.** `GroupDuplicateTest.AViewerGetsTheVideoOfEitherGatewayFromTheHub`.
