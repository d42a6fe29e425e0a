# Repeated group packets exceed the ages that the status gives (WRONG127)

**Open. Found** in an audit, and in the code by the author of [the repeats' deadline](repeats-outlive-direct-deadline.md#what-remains). An independent checker (a model) confirmed it by reading, and
[rejected it as a limit](repeats-outlive-direct-deadline.md#check-of-the-argument).

**Symptom.** The talker had only LTE, behind another program's queue, and the member only a satellite. 324 voice packets reached the member through the gateway at 800 to 928 ms, against a `max_deadline_ms` of 800.
The status promises an age that no packet from a peer exceeds, but leaves these packets out, and no counter shows them. That audit did not record the status's ages.

**Cause.** `ConnectionState::get_guaranteed_age` takes the higher of the limit of the peer's own live paths and the limits recently applied to its packets. Only `FlowReceiver` records an applied limit.
`GroupReceiver` gives a repeat the limit of its two hops, and records nothing. While a direct path works, its limit also bounds the repeat. Without one, the status can give as little as `deadline_ms`.
The lab's `status.false_age_count` covers only unicast packets, so no simulation shows this.

**Suggested fix.** Record each delivered repeat's window on the origin's connection. Count the packets whose guaranteed age exceeds `max_deadline_ms`, and let P2 say so. Extend the lab's count to group packets.
Then trace the packet of 928 ms, which the clocks' uncertainty does not explain.

**Test.** There is no expected-to-fail case yet. This audit showed the ages as `P2.late`, in one run:

    sudo python3 -m audit.run --drones 1 --vehicles 4 --duration 200 --fault-interval 4 --faults foreign_queue satellite_only kill --seed 70108
