# Commands stopped for seconds behind another program's TCP (HANG82)

**Partly fixed. Found by** a reviewer (a model), as a regression of the [delay verification](own-queue-taken-for-delay.md#evidence-before-probes).

**Cause.** On one FIFO, TCP's bursts raise the delay by 200 ms or more three times a second, and it falls back between them. Each dip
reset the reference, and let a command through, which withdrew the request for a probe. A short probe saw only a falling delay, as
behind a queue of the sender's. Each one held the commands of all vehicles, so too few frames were left to measure the jitter.

**Fix.** `VerifiedDelay` tracks the peak that three successive intervals reach with a dip of 80 ms in each. While that costs packets, the request
for a probe stands, so the probe spans a burst. The deadline then follows the peak, as far as it is verified.

| Simulated, 16 to 24 seeds | Mean longest gap | Worst pair on time |
| --- | --- | --- |
| Before the verification | 0.7 s | 84% |
| With it | 3.0 s | 68% |
| With probe results that last | 1.5 s | 78% |
| With this fix | 0.8 s | 92% |
| The same, once a path tolerated more lost acknowledgements (30 seeds) | 1.1 s | 83% |

| Attempt that was not kept | What happened |
| --- | --- |
| A delay that grows during a probe proves other traffic. | It did not shorten the gaps, and the overload of other Kestrel nodes passes that test too. |
| Peaks count without dips. | A growing queue of other nodes then made packets late in 16 of 16 seeds, against 4. |
| Commands may use spare capacity during a probe, as voice does. | Gaps were shorter, but 4 of 16 seeds had late commands after a fall of the rate, against 1. |

**Open.** The longest gap is 0.7 to 2.2 s. A path now stays alive through the bursts, and so stays paused. In the one seed traced, the receiver
discarded nothing for 5 s, and yet commands were missed. They probably expire at the sender, whose own reference does not follow the peaks.
The simulation's bounds were first 1.5 s and 80% for the worst pair, and were widened for this.

**Cost.** The first gap is still up to two round trips longer than without any verification.

**Test.** The simulation `timing-foreign-bursts`, `VerifiedDelayTest`, and the case `deadline-commands-stop-behind-foreign-tcp-on-shared-mesh`.
