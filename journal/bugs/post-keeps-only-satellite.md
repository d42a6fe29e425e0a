# Flows stopped after a post kept only its satellite (HANG102)

**Fixed. Found by** an independent tester (a model), in [a record of 64 daemons](../audit.md#tracing-the-record-of-64-daemons). While `post-1` had only its satellite for 2 s, three flows delivered nothing for 1.8 to 2.1 s.
The others took the satellite, or a route of about 100 ms through the second post.

**Test.** The case `route-post-keeps-only-satellite`. At 07dc61c, seeds 1 and 3 have blackouts of voice of 1.6 and 1.7 s, with 83 and 169 late packets. Without the uploads, four seeds had
no late packet, and no blackout over 300 ms.

**Cause.** A node stops a route while it hears the peer directly on a congested link on which the route starts, because the route would double that load. Here the uploads had made a queue on the satellite, and the route began with the wire between the posts on the same link.

**Fix.** A direct path that is slow without any queue stops no route. Five seeds then had no blackout of voice over 280 ms. One of them had four late packets in the second after the cut, which is [WRONG125](campaign-late-commands.md).
