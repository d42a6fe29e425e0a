# A wiped peer or a spare did not get the unread data again

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** Five unread messages read `delivered` for their whole lifetime, while a wiped vehicle with a new
address, or the spare of a revoked one, was connected to the post and had none.

**Cause.** Only undelivered data started a look-up. Delivered messages and kept files marked a known peer as used, and
did nothing for an unknown name.

**Fix.** Held data is a demand like any other, for a peer or a name. [One demand](../peer-demand.md) has the design and
its costs.

**Tests.** `StoredDemandTest.FindsANameThatIsNoPeer`, `StoredDemandTest.FindsAPeerAfterBothHaveRestartedElsewhere`.
Cases: `store-unread-data-not-sent-to-wiped-peer`, `store-unread-messages-not-sent-to-spare`.
