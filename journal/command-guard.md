# Where is it decided who may command?

## The problem

Independent testers (models) commanded a drone as a guest in four ways: through a post that passes on group video (150
of 150 commands), after each restart (up to 177), 30 s after the last telemetry, and behind an earlier rule. Two rules
of the policy did nothing: a narrower one, and any that a restored authority lacked. The unicast, hub and group paths
each had a check of their own, and the guard forgot what it had learned.

## Decisions

1. `Node::write_host_packet` alone calls the guard, and knows whether a session authenticates the origin.
2. Every `command` rule counts, in any order.
3. The guard learns a local port from each packet that it would guard in the other direction, before any look-up. Ports have no timeout, the last 16 idle ones stay, and they are stored.
4. The rule for the exact name applies, or else the pattern with the most literal characters. Ties intersect. Rules that 0.3.0 signed stay united, with an alert, until the narrowest is signed again.
5. Each rule has a serial from the clock, and `--clear` leaves a record. Nodes and the authority merge rules by serial. Serials travel in an extension. A rule of 0.3.0 has none, and counts only in the newest policy, because that release left no record of `--clear`.

## Wrong guesses

- *The guard can do without learned ports.* Refusing all UDP breaks the manual, and a sender can cut a frame anywhere, so content does not help.
- *All UDP must be guarded for 3 s after each start.* The prototype did so, and a crew's other UDP to the drone waited 2.9 s each time. With stored ports that interval protects only against an autopilot that changed its port while the daemon was down, and one can do so at any time. It now applies only without stored ports.
- *A heartbeat or a vehicle's flow identifies telemetry.* A serial bridge's 16-byte datagrams to a group have neither.
- *The new precedence is safe for stored policies, because it only narrows.* A tester upgraded a fleet with overlapping rules: the post got 0 of 25 commands through, and a drone for which `drone-*` and `drone-[45]` tied obeyed nobody.
- *An unchanged rule needs no new serial.* A restored authority then could not undo a later rule that it did not know.

## Costs

- A legitimate pilot loses nothing. In virtual time it delivered 100 of 100 commands in each 2 s around renewals, a policy with revocations and a rule, and each step of a change to a new authority (`RenewalsAndChangesOfAuthoritiesAndPoliciesCostAPilotNoCommand`).
- A learned port stays closed to the other nodes until 16 later ones displace it.
- A nonstandard port that has never sent needs a `command` rule.
- A new narrower rule must repeat `post-*`. `ca restrict` warns of that.
