# The receiver set its deadline by a radio that the sender did not use

**Found by** the simulation `link-pair`, seed 17, after a longer first frame of the store had shifted its timing: no command arrived for 1.3 s.

**Cause.** A radio with 105 ms turns was beside a link of 60 ± 20 ms. The sender counted the full wait for a turn, and sent no commands on the radio.
The receiver saw shorter waits on the idle radio, took it for the quicker path, and discarded the other link's commands.

**A wrong guess.** Eight recent changes of the engine were undone in turn, with no effect.

**Fix.** While the peer reports discarded commands, a radio counts as usable if it is fast enough without that wait.

**Limit.** The evidence is small: of 300 seeds, 3 exceed the bound on gaps, where 4 did, and the mean share on time rose from 98.51 to 98.52%.

**Test.** `simulate.link-pair`.
