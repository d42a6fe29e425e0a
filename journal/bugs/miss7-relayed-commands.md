# Commands through relays missed 99.9% narrowly

**Found by** the lab: the worst relayed pair of `relay-fleet` had 99.82% of its commands on time, as the mean of 12 seeds, and 11 seeds failed the bound.

**Cause.** The acknowledgements of both routes return on one of them, so a few lost ones failed both at once, for 20 to 40 ms. A failed path carries only probes, and
those wait for the modeled queue. The repeats of one command stream exceed the 32 kB/s at which that queue drains, so it stood at its limit of 100 ms. Two hops of 20 ms
leave a command about 14 ms in which to be sent, so each false alarm lost one or two commands.

**Fix.** For 100 ms after its last path has failed, a command flow keeps its last plan on each route that is fast, has no measured queue and loses at least 5%.
The mean is now 99.98%, and 1 seed fails.

**Attempt.** The same rule on direct paths gained nothing on 2,400 drawn incidents, and cost single draws up to 22 points. It is limited to routes.

**Cost.** A route that has really failed carries up to 100 ms more of repeats.

**Open.** In seed 1 the only fast route fails falsely while two slower ones, with no time to spare, stay alive. The plan is then not empty, so the rule does not apply, and 3 of
1,400 commands are lost. Keeping the entry of every route that leaves the plan has not been tried. Since
[lost acknowledgements count in the failure detection](miss55-lost-acknowledgements-start-relays.md), `relay-fleet` misses its bound in none of 30 seeds, where it missed in one. That is too few to show a change.

`relay-serial-hop` has 99.93% as the mean of 12 seeds, and 99.64% in the worst, which is 2 of 560 commands. The route was alive at the miss that was
examined.

**The half-duplex radio.** `command-half-duplex-radio` misses 0.53% in the worse direction (16 seeds). Each end has 10 of every 20 ms, and a command's window holds two or three of its
turns. What is written during the other end's turn leaves as one air packet and is lost together, so a turn gives about two independent attempts, and one of them is needed for that cycle's new
command. Three attempts at 10% loss miss 0.1% before any is shared, so the bound needs frames that are timed to the turns, whose phase the sender does not know. That was not tried; see
[radio-delay.md](../radio-delay.md).

**Test.** `AckGapTest`. The scenario `relay-fleet` shows what is open.
