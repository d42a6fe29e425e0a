# Ways around the roles and the peer lists (SEC20 to SEC24, WRONG132)

**Found by** an independent tester (a model), by reading the admission and the command check, and by following the manual on real daemons.

| ID | Fault and cause | Fix | Test |
| --- | --- | --- | --- |
| SEC20 | After `peers` was narrowed and both nodes reloaded together, they still exchanged packets, also after restarts. Each refused the other's new certificate, and so kept the old one. | A refused renewal removes the peer. | `AdmissionTest.NarrowedPeerPatterns*` |
| SEC21 | A post with a default route forwarded a crew's packets, and a drone that did not know the crew took them for the post's. | A source in the overlay's subnet must be in one of the sender's own prefixes there. | `MembershipTest.GatewayLends*` |
| SEC22 | An autopilot that sent its telemetry to a group left its local port open to every peer. The check reused the flag for RADIO_STATUS, which groups lack. | A heartbeat to a group protects its port too. | `MembershipTest.AutopilotsMulticast*` |
| SEC23 | A member could forge a post's broadcasts, each with a part of a command. | Only a sender's own copies reach a command flow. A ground station's flow has the class `command`, and so was sent that way already. | `MembershipTest.OnlyOwnCopies*` |
| SEC24 | A guest named `post` would get every upload to the role. | `kestrel ca sign` refuses that name for other roles, and nodes refuse it from other authorities. A fleet file may still use it, as earlier ones did. | `*NameOfTheRole` |
| WRONG132 | `kestrel wait --all` said `ready` on a node that had found no peer. | It waits for the first one. | `test_wait_for_all_fails_until_a_peer_is_found` |

`kestrel ca revoke --public-key` also signed a mistyped key in silence. It now warns of a key that the authority has not signed.

If the two nodes of SEC20 reload one after the other, the second drops the first before that has fetched its certificate. No packet passes, but the first lists the second as lost until it becomes idle.

**Judged to be limits.** A drone cannot tell a revoked post or pilot from a valid one before it has the policy, and refusing all pilots while a peer claims to have a newer policy would let that peer stop the flight.

**Second reading** by another tester (a model), of the code and the tests. Each fix closes the fault in its row, and each test asserts the refusal beside a permitted control. SEC21 had two remainders:

- A gateway whose prefixes name no address of its own in the overlay's subnet, such as `allowed_ips = ["0.0.0.0/0"]` alone, still lent its role, because the drone cannot tell which source is the gateway's. Such a `[[peer]]` table of a post or a pilot is now an error.
- These refusals are counted, and raise no alert.
