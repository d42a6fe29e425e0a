# Bulk stopped beside video when the jitter was underestimated

**Found by** an independent tester (a model). Beside 4 Mbit/s of video on an idle 20 Mbit/s link, a rise of the jitter from 3 to 12 ms stopped bulk for good, and confirmed messages expired. [LOSS20](loss20-jitter-rise.md) had been fixed only for a path with nothing else on it.

**Cause.** The sender measures its jitter again when it is starved, and it judged that by the elastic rate, which counts the video too. The measurement would also have failed: frames keep their order, so pings among dense video all take the longest delay.

**Fix.** Starvation compares the rate with what real-time traffic leaves. Video and elastic traffic pause for up to 15 ms before and after each pair of pings. In 15 simulated rises beside video or voice, the geometric mean of bulk went from 0.2 to 3.4 Mbit/s, and no video frame was lost to the pauses.

**Failed attempt.** A pause only before the pings. The video behind them arrived with the second ping and replaced it in the acknowledgement, so most measurements saw no gap.

**A second form, still open.** After a peer's restart, bulk on a steady relayed route stops in about one simulated run in six (the case `overload-bulk-starves-after-restart-beside-video`). The new path's first capacity is far too low, so 10 ms of transfer time instead of 0.5 is taken off one of its first ten samples, and the jitter comes out as 0. The pings cannot find it, because a relay puts both into one frame. Ignoring such a sample, and letting a sender that is starved beside video correct the jitter from its samples, left 0 or 1 of 32 runs starved. It is not in the product: together with two other changes to estimates, it took the scenario `relay-serial-only` below its floor of decodable video on one seed, and the cause was not found.

**Left.** When the jitter of several video senders rises together, their receiver can take it for a full medium, and its lease then holds bulk back.

**Test.** The scenario `link-jitter-rise-video`: 7.9 Mbit/s against 0.4.
