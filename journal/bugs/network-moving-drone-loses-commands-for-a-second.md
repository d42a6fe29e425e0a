# A drone that changes its only neighbor loses commands for over 500 ms

**Found by** an independent tester (a model). On an idle mesh, 4 of 40 moves took over 500 ms in 0.3.0. With [the airtime changes](../airtime.md), 5 of 24 took 1.8 to 2.9 s.

**Cause of the long gaps,** by reading the code. The post still counted the drone as heard, so the new relay seemed to hear no further node, and each round of the search asked only two such neighbors.

**Fix.** A search for commands or voice that have no route asks all neighbors. The longest of 16 moves then took 0.86 s, as in 0.3.0.

**Open.** 4 of those 16 still took over 500 ms. The new relay has no live path to the drone until a beacon arrives and a ping is answered, which was not traced. The case shows it on most runs.
