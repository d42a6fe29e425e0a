# A command flow above 400 kbit/s is policed on idle links

**Open. Found** in a review of the code. A flow of 800 kbit/s on an idle 50 Mbit/s mesh delivers 46%.

**Cause.** The limit is fixed, so that a flood cannot harm other commands.

**A design that was built, measured and rejected.** It replaces `Flow::policer` in `OutboundFlows`. The excess has a rate of its own. It starts at 400 kbit/s, grows by 15% in 200 ms while it is used, and is 0 for 30 s after a queue of 3 ms or congestion loss. Such a flow's
copies follow the measured loss where that is low, which frees about the room that the excess takes. The case delivers 100% in the simulator, and a flow of 4 Mbit/s loses only during its first seconds.

**Its limit.** One step too many makes a short queue, so the excess needs a path that leaves 30 ms of the deadline. Without synchronized clocks, 20 ms with 10 ms of jitter does not. Without that condition, a
flood on 35 ms at 10% loss lowered other commands from 99.85% to 99.57%.

**Its cost.** The worst pair's commands beside floods of 8 Mbit/s on one mesh, as means of 16 seeds:

| Mesh and floods | Before | After |
| --- | --- | --- |
| 12 Mbit/s, three | 100% | 100% |
| 12 Mbit/s at 30% loss, three | 99.67% | 99.75% |
| 6 Mbit/s at 20% loss with jitter, one | 100% | 99.97% |
| 2 Mbit/s, one | 97.9% | 99.75% |

**Why it was rejected.** In 120 random fleets with one flood beside commands, voice and video or bulk, the flood's mean delivery rose from 31 to 45%. But 16 fleets got worse, and 18 better.
In two at 30% loss, other commands fell from 100% to 99.74% and 99.87%, and behind policers video lost up to half of its decodable frames.

**Failed attempts.** A limit of an eighth of the best path's estimated bandwidth passed the case, but lowered other commands to 99.85%. Counting the copies in that eighth did no harm, and delivered
59%, or 86% with probe trains, because the estimate of a lightly used path is far too low. Growth without fewer copies cost other commands 0.1% on a 3 Mbit/s mesh.

**Test.** The case `command-rate-policed`.
