# The signed MAVLink session on a radio failed once in CI

**Found by** CI, on an early form of the deadline rule. The failed assertion was not recorded, so the cause is not
established. The radio's delay estimate has been [replaced](../radio-delay.md) since.

**Checked.** 32 sessions, four at a time on one CPU of a loaded machine, all met the test's limits by a wide margin: the
longest heartbeat gap was 2.0 s of 5, and at least 95% of sticks arrived where 50% must. One cause that would fail the
test's check of order is fixed: [ref2-commands-reordered-at-start.md](ref2-commands-reordered-at-start.md).

**Test.** `system.RadioSessionTest`, unchanged.
