# Commands were lost after a small rise of the delay

**Open. Found by** independent testers (models). After a rise from 20 to 40 ms beside video or an upload, up to two thirds of
the commands were discarded for 20 s (MISS36). After one from 30 to 40 ms at 30% loss, 30% were lost for good (MISS35).

**Cause of MISS36.** Every frame beside the load is marked as backlogged, so the reference never rose. The causal bound
admitted the commands at first, and then loosened by the assumed drift. A pause began only when all of them were late.

**Attempt, reverted with the probes that it needs.** If no frame has come near the base delay for 1.5 s and urgent packets are being discarded, the receiver requests a
silent [delay probe](own-queue-taken-for-delay.md#delay-probes). If it passes, both ends raise their reference. The case passed.

**Fix of MISS36.** The ordinary pause is enough. The receiver requests it if late load has kept the delay above the reference for 1.5 s,
and four commands or voice packets were recently discarded. Counting positions too made them pause themselves under overload.

**Cost.** Video and bulk pause once, also when the delay turns out to be the sender's own queue.

**Test.** `SmallRiseTest`, and the case `overload-upload-displaces-commands-after-delay-rise`.

**A second attempt**, [not merged](own-queue-taken-for-delay.md), needs only the ordinary pause. The receiver requests it if late load has
kept the delay above the reference for 1.5 s, and four commands or voice packets were recently discarded. The test and the case pass with it.

**Cause of MISS35.** The guess was that it had the same cause, but its loss did not change when the reference followed. In the
simulator, the bandwidth estimate takes the rise for a queue and falls to 84 kbit/s on a link of 5 Mbit/s. At that rate
no repeat fits the window, and commands alone never raise the estimate again. The case is
`deadline-commands-lost-after-small-delay-rise`.
