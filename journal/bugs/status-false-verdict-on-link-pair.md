# The status gives false verdicts on P1 with two links

**Open. Found by** the simulations of `link-pair`, whose floors permit both counts. Each shows in one of the first 40 draws.

| Case | Draw | Result | Other seeds |
| --- | --- | --- | --- |
| `status-false-holding-after-restart` | 25 | A drone restarts on two links of about 1 s. One sample says that P1 holds. | One of two fails. |
| `status-false-alarm-after-delay-returns` | 13 | The fast link's delay rises to 310 ms and returns. 13 samples, 0.5 s apart, say that P1 fails while it holds. | Both pass. |

The causes were not traced, and no fix was attempted.
