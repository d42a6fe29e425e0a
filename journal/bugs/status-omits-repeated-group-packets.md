# Repeated group packets exceed the ages that the status gives (WRONG127)

**Found** in an audit, and in the code by the author of [the repeats' deadline](repeats-outlive-direct-deadline.md#what-remains). An independent checker (a model) confirmed it by reading, and
[rejected it as a limit](repeats-outlive-direct-deadline.md#check-of-the-argument).

**Symptom.** The talker had only LTE, behind another program's queue, and the member only a satellite. 324 voice packets reached the member through the gateway at 800 to 928 ms, against a `max_deadline_ms` of 800.
The status promises an age that no packet from a peer exceeds, but leaves these packets out, and no counter shows them. That audit did not record the status's ages.

**Cause.** `ConnectionState::get_guaranteed_age` takes the higher of the limit of the peer's own live paths and the limits recently applied to its packets. Only `FlowReceiver` records an applied limit.
`GroupReceiver` gives a repeat the limit of its two hops, and records nothing. While a direct path works, its limit also bounds the repeat. Without one, the status can give as little as `deadline_ms`.
The lab's `status.false_age_count` covers only unicast packets, so no simulation shows this.

**Fix.** With [the trees](../group-tree.md), each delivered group packet records its window on the origin's connection, and a forwarded packet gets at most `max_deadline_ms` on a symmetric route.
Without a connection to the origin, the status gives no age. The lab's count still covers only unicast packets.

**Test.** `GroupRepeatTest.TheStatusCoversTheAgeOfForwardedSpeech`, which was written after the trees and has not run on the earlier design.
