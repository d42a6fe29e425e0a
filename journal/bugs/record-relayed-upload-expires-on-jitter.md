# A relayed upload expired on an idle mesh with jitter

**Found by** an independent tester (a model). When the jitter rose to 10 ms, the hops marked every frame as queued. `RouteLoadLimit` then held the route at 4 kB/s, and default traffic took all of that.

**Fix.** One function, `get_yield_time`, applies both limits that yield to other nodes. Stored messages pass it at the rate that their lifetime needs, once their rate has been too low for 10 s. Default traffic stays limited.

**Cost.** Passing at once cost 0.2 points of the commands in `relay-mesh-uploads`, which is why they wait. See [airtime](../airtime.md).

**Tests.** The case passes. `BacklogUrgencyTest` covers the wait, but no gating test covers the whole path.
