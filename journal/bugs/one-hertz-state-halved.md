# State at 1 Hz was nearly halved under overload

**Found by** a reviewer (a model): 17 of 30 positions arrived beside `ATTITUDE` that overloaded a radio.

**Cause.** State was thinned if its key had been sent within 1 s, so a message that was a millisecond early made a gap of 2 s.

**Failed attempt.** An interval of 0.5 s bounds every gap, but doubles the share of fast state, and a parameter transfer that had fitted lost 17%.

**Fix.** A key keeps up to 1 s of the time by which it was overdue, so its mean rate is one a second.

A reviewer (a model) showed that 130 ADS-B targets at 1 Hz then fill a radio, and 103 of 750 parameters arrived, where 379 to 586 had. So a key keeps
nothing for 5 s after a transfer was shed (`routing-one-hertz-state-starves-transfer`).

**Cost.** Where state at 1 Hz fills the link by itself, events wait behind it for about 1 s.

**Test.** `FlowQueueTest.ThinsNoStateBelowOneASecond`; the case `traffic-one-hertz-state-halved`.
