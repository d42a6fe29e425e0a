# Uploads that saturate a Wi-Fi mesh (MISS84 to MISS86, WRONG133, WRONG134)

**Found by** an independent tester (a model), in [a record of 64 daemons](../audit.md#tracing-the-record-of-64-daemons).

**Cause.** Wi-Fi gives each waiting sender the same airtime. While N uploads keep the mesh saturated, the post gets one part in N + 1, and with it must send commands, voice and
acknowledgements to all N, at 0.19 ms for each packet. Its own queue then stands at 100 to 400 ms in the simulator. The uploads do not yield to it.

| ID | Case | At 07dc61c, seed 1 |
| --- | --- | --- |
| MISS84 | `wifi-uploads-starve-post` | 50% of commands are on time on the worst pair. Without the uploads all are, within 7 ms. |
| WRONG133 | The same | 2,387 commands are late, by up to 167 ms, and 330 samples of the status say that P1 holds. The receivers seem to take the queue for a slower link. |
| WRONG134 | `wifi-voice-late-after-lte-stall` | When a listener's LTE also stalls, its voice gets `max_deadline_ms`: 103 packets are late, and up to 445 ms old. |
| MISS85 | `wifi-uploads-beside-pilot` | A pilot that uploads gets 17% of its drone's video on time, and 7% of the commands in each direction are missed. |
| MISS86 | `wifi-group-talker-uploads` | The worst pair gets 90% of the group voice, although both ends have LTE. |

The real fleet was worse than these cases: its daemons declared a path on the mesh dead 1,570 times in 200 s, which no case does once.

**Wrong guess.** A simulation of the whole fleet with equal uploads missed only 10 of 21,000 commands, which suggested a fault of the host or the emulator. It had healthy LTE
for most uploads, so few senders waited on the mesh. The number of waiting senders matters, and not the load.

**Fix.** [Uploads now leave airtime](../wifi-uploads.md). The cases of MISS86 and WRONG134 pass on seven seeds, and no packet of any of the four cases is late. MISS84 and MISS85 stay open, for 0.03% of the post's commands
and one reply in a hundred.

**The whole fleet still fails,** as the tester found after that fix. In `wifi-fleet-lte-stalls`, on three seeds, the worst pair gets 76% of its commands on average, the worst listener 79% of the voice at worst, and one seed has 14 late commands.
A variant on five other seeds was no better than at 07dc61c: 75% against 84% of commands, and 86% against 92% for the worst pair of the group. Frames without video or bulk come at about 3,400 a second, which at 0.22 ms each is
three quarters of the airtime unless they aggregate. So the small cases had reproduced only one of the causes.

**Second fix.** [Fewer small frames](../wifi-turns.md) took that case's worst pair to 99.4%, with no late packet and no false verdict in 22 seeds. The scenario `wifi-lte-stalls` keeps that.
WRONG133 remains where route searches and forwarded group voice also fill the channel, and the post's queue exceeds a second. Over two builds and 12 seeds each of `wifi-fleet-beside-routes`, two runs had late commands to a guest, eleven late voice, and five a false verdict.
