# A new stream showed a low frame rate

Found by an independent tester (a model). Four seconds after a stream of 30 frames a second began, a post showed 5 complete frames a second.

**Cause.** The rate is a decaying sum, which starts empty. The receiver's first [summary](../node-summaries.md) carried it, and figures are refreshed slowly.

**Fix.** The sum is divided by the weight of the time that it covers.

**Test.** `IncomingVideoTest.NewStreamHasItsTrueFrameRate`.
