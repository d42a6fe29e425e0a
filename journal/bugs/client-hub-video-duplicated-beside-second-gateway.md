# A LAN camera's packets arrived twice if only one gateway used the hub

**Found** by an independent tester (a model): up to 828 datagrams for 524.

**Cause.** The hub's copies bypassed the duplicate filter, and their own filter compared the sources of one gateway.

**Fix.** [One filter](../group-receive-path.md) takes the hub for one more sender of the flow.

**Test.** `GroupDuplicateTest.AViewerMergesTheHubsCopiesWithThoseOfAMeteredGateway`.
