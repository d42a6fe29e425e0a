# The seventeenth group that a node sent to without listing it was silent

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** After speech on 16 such channels, 0 of 20 packets reached the members of another, until a restart.

**Cause.** The table had 16 entries, which never expired.

**Fix.** It has 100, and a new group replaces the one that has been idle for longest, if that is 3 s. Otherwise its
packets count as `policed`. That limit raises no alert.

**Tests.** `GroupReachTest.SenderReachesMoreUnlistedGroupsThanItCanHold`. Cases:
`network-seventeenth-unlisted-group-is-dropped`, `client-seventeenth-unlisted-group-silent`.
