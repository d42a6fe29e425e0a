# Bulk under `fec` stopped after bursts of loss

**Found by** an independent tester (a model). After 0.7 s bursts of 60% loss, up to 86 of 90 confirmed messages expired on a link that was lossless again.

**Three causes** gave that result.

1. The decoder holds 384 equations. It evicted the oldest although their frames were acknowledged, so the sender took a block for arrived that could never decode. The `default` class lost packets in the same way.
2. While the node's receive memory was full, a coded channel refused even the packet that everything else waited for. If such gaps held the memory, nothing released it. This was found by reading.
3. The bursts passed for a policer, which held bulk at 1% of the link. See [false-policer.md](false-policer.md).

**Fix.** A flow without a deadline refuses parity that would cause an eviction, so that it is not acknowledged. The oldest block always has room, also when memory is full.

**Wrong guess.** The eviction was the reported cause, but fixing it changed nothing in the tester's case: with the present rate control the third cause comes first.

**Cost.** Refused parity counts as loss and is sent again.

**Tests.** `CodedBacklogTest.AcceptedParityIsNeverDiscarded`, `CodedBacklogTest.ChannelFillsItsGapWhileTheNodesMemoryIsFull`, `CodedBulkTest.ArrivesAfterBurstsOfLoss`.
