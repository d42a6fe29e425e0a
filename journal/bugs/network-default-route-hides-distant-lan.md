# A post's wide prefix hid the LANs of other nodes

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** Beside a post with `0.0.0.0/0`, a member got 0 of 100 voice packets of a distant tablet. Unicast to
that tablet went to the post for ever, which the prototype's author (a model) reproduced.

**Cause.** An address with any route counted as known outside the overlay's subnet, and the holder of that route ended
each look-up.

**Fix.** A refused group packet starts a look-up of its origin. A destination that gives no answer through a prefix for
several hosts is looked up for a longer prefix. [One demand](../peer-demand.md) has the design and its costs.

**Tests.** `HiddenPeerTest.WiderPrefixOfThePostDoesNotSilenceADistantLan`, `WiderPrefixOfThePostDoesNotHideAGateway` and
`AddressThatAnswersThroughAWidePrefixIsNotLookedUp`. Cases: `network-default-route-hides-distant-lan`,
`client-lan-silent-beside-post-prefix`.
