# A gateway that joined later was never found

**Found by.** An independent tester (a model), on real daemons.

**How it showed.** When the first gateway of a prefix stopped, a vehicle was still cut off after 60 s.

**Cause.** An address with a route was not looked up, even if its peers were dead.

**Fix.** The look-up of a known peer also asks for its prefixes. [One demand](../peer-demand.md) has the design and its
costs.

**Tests.** `HiddenPeerTest.TrafficFindsAStandbyThatJoinedLater`. Cases: `report-later-standby-never-found`.
