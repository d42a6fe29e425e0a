# Flows stopped after a post kept only its satellite (HANG102)

**Open. Found by** an independent tester (a model), in [a record of 64 daemons](../audit.md#tracing-the-record-of-64-daemons). While `post-1` had only its satellite for 2 s, three flows delivered nothing for 1.8 to 2.1 s.
The others took the satellite, or a route of about 100 ms through the second post.

**Test.** The case `route-post-keeps-only-satellite`. At 07dc61c, seeds 1 and 3 have blackouts of voice of 1.6 and 1.7 s, with 83 and 169 late packets. Without the uploads, four seeds had
no late packet, and no blackout over 300 ms. The cause is not known.
