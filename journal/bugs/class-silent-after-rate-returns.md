# A class stays silent after a link's rate has returned (open)

**Found by** `ChangingLinkTest`, in 7 of 10,000 new seeds. In six, under half of the video arrives from 5 to 7 s after the rate has returned. Those were not traced.

In seed 2009391 no command arrives, on a lossless link whose delay has risen from 6 to 76 ms. The receiver had verified that delay, and the frames met no queue. The cause is not established.
The seed also fails without [the latest fixes](../verified-delay.md#the-remaining-late-packets).

**Test.** The case `deadline-class-silent-after-rate-returns`.
