# Repeated group voice outlived the deadline of the talker's own path (WRONG116, WRONG118)

**Found by** an independent tester (a model). On idle links, all 1,000 packets reached a member at 261 ms against 150, because its uplink took 350 ms (WRONG116). In an audit, 243
packets took 800 to 1,030 ms at a member with only a satellite link. The random test below shows that symptom on a detour (WRONG118), but the audit has [a second cause](#what-remains).

**Cause.** A repeat had the deadline of its two hops, unless half of a direct path's round trip was fast. A slow way back hid a fast path. A slow direct path did not count at all, so a
detour could exceed `max_deadline_ms` where the satellite would not.

**Fix.** A repeat may be no older than the talker's own copy could be. The gateway passes on two bytes of the ingress time on the talker's clock, and the member applies
[the one deadline rule](../deadline-rule.md) to its own paths from the talker. Both ages are then raw ones on the same pair of clocks, and no round trip is halved. If a working path makes
the repeat late, the member asks for its own copies, as before. While it accepts slow repeats, it pings its idle paths, so that it learns within 1 s of one that has become fast.

Calling every path fast whose round trip is ambiguous would have needed no new field. It was rejected by arithmetic: behind a hub, each member with a round trip of over 150 ms would have needed its own copies.

`GroupAsymmetryTest` draws 3 to 5 nodes with a cellular and a satellite link, 5 to 600 ms in each direction, and two changes during 18 s of speech. The table counts runs of the first 1,000 seeds.

| Version | Late beside a fast link | Beyond the longest deadline | A member gets under 90% from 3.5 s after a change |
| --- | --- | --- | --- |
| Before | 59 | 25 | 64 |
| The origin's clock | 0 | 0 | 41 |
| And an unconfirmed second hop counts with its lowest delay, and slow routes do not count | 0 | 0 | 31 |
| Unicast speech, for comparison | 0 | 0 | 30 |

The loaded second hop of a member whose cellular link had just appeared was never confirmed, which stopped its speech for good.

On 3,000 seeds no packet was late, but seven members still got nothing in a whole phase. In most, one hop had risen by about 45 ms, which made only the sum late, so neither hop verified it.
A member whose repeated speech has been late for 1.5 s now asks for its own copies whatever the reason. That leaves one run, seed 2389, which was not traced and is open as [HANG101](group-member-blackout-after-delay-change.md).

**Wrong guesses.**

- Judging a detour against the direct path's delay with its jitter lowered voice in `multicast-metered-delay-rise` from 0.87 to 0.75. Against its base delay it is 0.869, and 0.882 ± 0.015 before (30 seeds).
- A lone path that the talker reports as failed behind its own queue seemed to need no limit. That let 11 packets through late in one of 30 seeds, so it counts until the member's pings fail.

**Cost.** Two bytes in each repeat, and the pings. Ten other multicast scenarios did not change beyond the noise (12 seeds, with the table's third row). A member that needs its own copies loses about two of its round trips of speech first.

**Tests.** `GroupAsymmetryTest` and `GroupRepeatTest.AListenerWithASlowWayBackGetsItsOwnCopies`.

## What remains

After the fix, `audit.run --drones 1 --vehicles 4 --duration 200 --fault-interval 4 --faults foreign_queue satellite_only kill --seed 70108` had no packet late beside a fast link, but 324 of up to 928 ms against 800.
All but one fell in 8 s in which the talker had only LTE, behind another program's queue of 450 ms, and the member only the satellite. The two hops were then the only route, and took about 800 ms.

[P2](../../docs/promises.md#p2-never-late) keeps packets flowing while half of the round trip is within `max_deadline_ms`, and admits a higher age on an asymmetric route. The audit's checker does not.
The nodes cannot tell that route from one of 100 ms forward and 550 ms back before the same rise, on which the packets are 600 ms old and must be delivered.

By the code, status does not show this either: a peer's guaranteed age covers only its own paths, and not the two hops of its repeats.

## Check of the argument

An independent checker (a model) read the argument, the code and the audit's report, and ran nothing. **The argument does not close the 324 packets as a limit. They are open as
[WRONG127](status-omits-repeated-group-packets.md).** A limit needs two histories that the nodes cannot tell apart and that require different answers, and a status and a counter that say what is not known.

| Condition | Verdict |
| --- | --- |
| The nodes cannot tell the histories apart | Not for this audit. The second history moves about 230 ms from one direction to the other. That is invisible only to nodes that have seen no quicker path for about 10 minutes, because the bound on the clock offset widens by 400 ppm. The member lost its fast links 0.7 s before the first late packet, and the talker 4.7 s before. |
| They require different answers | No. No link was fast, and half of the round trip was about 570 ms in both. P2 then requires that packets keep flowing, so both histories require delivery. |
| The status says what is not known | No. The guaranteed age and the deadline in force ignore repeats. |
| A counter says so | No. `possibly_late_packets` counts only writes that end after the packet's own expiry time, so P2 reads `enforced`. |

So delivering on this route is what P2 asks for, and the audit's fixed limit of `max_deadline_ms` is stricter than P2 there. But P2 allows it because the deadline follows the measured delay and the status gives that
deadline, which it does not do for a repeat.

A narrower argument does hold by the code. `DeadlinePolicy::make_limit` delivers no packet whose age is provably over `max_deadline_ms`, so the excess is at most the unknown part of the forward delay.
With LTE's 25 ms on each hop and the drift, that is up to about 90 ms. It covers the ages of 848 to 872 ms that the report lists. It does not cover 928 ms, or the one packet outside the 8 s, and the record was not kept.
