# Group video crosses a cellular uplink once for each member

**Found** by an independent tester (a model), on real daemons. If a drone's modem has a subnet or is `metered`, its group video crosses the uplink once for each member.

**Cause.** Any link with a broadcast address counts as shared with the post, and a metered hub is refused.

**State.** Open. No fix has been tried.

**Test.** `tests/cases/client-hub-unused-on-cellular-uplink.py`, expected to fail.
