# The hub discarded video that only the camera's node classifies

**Found** by an independent tester (a model): the post got 299 datagrams of raw H.264, and the viewers none.

**Cause.** The hub classified each packet again by its own rules.

**Fix.** A copy keeps the class in which it arrived, and the sender's priority. See [the design](../video-hub.md).

**Test.** `VideoHubTest.TheHubKeepsTheClassAndPriorityOfTheSendersRule`.
