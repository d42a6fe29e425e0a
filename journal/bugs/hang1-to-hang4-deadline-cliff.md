# No command arrived on links near or beyond the deadline

**Found by** independent testers (models). No command arrived on a lone link of 52 ms with 14 ms of jitter (HANG1),
after a rise from 30 to 50 ms (HANG2), behind another program's queue (HANG3), or for the first seconds on a long round
trip (HANG4, W10, W15). The same held for a slow link with jitter (HANG23), an uplink that became a satellite (HANG24),
and a `deadline_ms` that only the sender had raised (HANG27).

**Cause.** A path was fast or slow by its lowest round trip ever, and the sender marked the packets whose deadline it
had extended. Jitter or any change read as a queue for good.

**Fix.** [The deadline rule](../deadline-rule.md) follows the measured delay, and the receiver applies it alone. All of
the testers' cases pass.

**Tests.** `DelayStepTest`, `NewPathTest`, `SlowLinkTest`, `SteadyLinkTest`, and the simulations `timing-marginal-link`,
`timing-delay-steps`, `air-outside-tcp`, `restart-satellite` and `lone-link`.
