# `kestrel doctor` passed a peer that had only the node's own address

**Found by** an independent tester (a model). No command passed, and every check was `ok`.

**Cause.** A route was judged by its source address, and the local route to the tunnel's own address has that source too.

**Fix.** A peer whose `allowed_ips` hold only the node's own addresses fails the check. A standby's shared address beside one of its own
does not. The doctor also names a peer with no `allowed_ips`, and a prefix of a family in which the node has no address, for which it had
blamed a conflicting route. **Test.** `DaemonCommandTest.DoctorNamesAPeerThatNoPacketCanReach`.
