# A reload did not change the priority of a stream with a fallback

**Found** by an independent tester (a model): after `priority = 3`, the stream delivered 0 of 2,655 packets beside one of priority 1.

**Cause.** The priority was part of the flow's key, and a spliced stream keeps its flow.

**Fix.** Each packet sets the priority of such a flow.

**Test.** `VideoFallbackTest.AReloadChangesThePriorityOfTheRunningStream`.
