# Bulk made no progress for 20 s in `scale-gateway`

**Found by** the lab, in two of six simulated runs: 960 vehicles upload over LTE with 10 ms of jitter and 10% loss.

**Cause.** Not traced. An underestimated jitter ([LOSS20](loss20-jitter-rise.md)) and a [false policer](false-policer.md) both give that result on such a link.

**Result.** With those two fixes, seeds 1 to 6 lose no message. That does not prove them the cause, since the seeds that had failed are not recorded. In seed 6 one drone missed a fifth of its commands after the gateway's restart, which is not explained.
