# A node missed a swap of names during a short failure of its link

**Found** by an independent tester (a model), in the first fix for swaps among idle peers. In 4 of 6 runs with an outage of about 10 s, a message and a file then went to the name's former holder.

**Cause.** The post sent each change once and without an acknowledgement, and an idle path counts as alive for some seconds after it fails.

**Fix.** The post repeats the changes six times, after 2 to 64 s, and only while the peer is reachable. The record has the key's current certificate, so a repeat is harmless. The script then passed 6 of 6 runs.

**Cost.** Seven records in place of one, for each change and peer. Between the link's return and the next repeat, the node still has the old name.

**Test.** `HiddenPeerTest.IdleNodeLearnsOfASwapDuringAShortFailureOfItsLink`.
