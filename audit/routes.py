"""When running peers connected each node to one origin over a shared medium, for each number of hops."""

from dataclasses import dataclass, field
from pathlib import Path

from audit.availability import find_fault_intervals, find_working_intervals
from audit.intervals import MAX_TIME, IntervalSet, unite_sets
from audit.links import replay_events
from audit.plan import Plan
from audit.record import MILLISECOND, SECOND, read_events, read_faults

MAX_HOP_COUNT = 8
RELAY_SETTLE_TIME = 3 * SECOND
MAX_BREAK_TIME = 500 * MILLISECOND  # What a route that breaks without warning may cost.


@dataclass
class RouteTable:
    hop_delay_ms: float = 0
    # For 2 hops, 3 hops and so on: when each node had a route of at most that many.
    reach_by_length: list[dict[str, IntervalSet]] = field(default_factory=list)
    breaks: IntervalSet = field(default_factory=IntervalSet)  # After any relay stops, or loses the medium.

    def get_routes(self, node: str) -> list[tuple[float, IntervalSet]]:
        return [(count * self.hop_delay_ms, reach[node]) for count, reach in enumerate(self.reach_by_length, 2)]


def build_route_table(plan: Plan, directory: Path, origin: str) -> RouteTable:
    medium = next((medium for medium in plan.media if medium["type"] == "shared"), None)
    if medium is None:
        return RouteTable()
    events = [event for event in read_events(directory / "links.events") if event["medium"] == medium["name"]]
    downtimes = {
        node: find_fault_intervals(read_faults(directory, node), lambda f: f.is_downtime) for node in plan.nodes
    }
    working = {
        (name, peer): find_working_intervals([replay_events(medium, events, name, peer)])
        for name, node in plan.nodes.items()
        for peer in node.peers
    }

    def find_hop_intervals(relay: str, node: str) -> IntervalSet:
        intervals = working[relay, node] & working[node, relay]
        return (intervals if relay == origin else intervals - downtimes[relay]).trim_intervals(
            RELAY_SETTLE_TIME, SECOND
        )

    hops = {
        ends: find_hop_intervals(*ends) for ends in working if ends[1] != origin and plan.nodes[ends[0]].role != "guest"
    }
    break_times = [start for intervals in downtimes.values() for start, _ in intervals]
    break_times += [event["start"] for event in events if event["action"] in ("down", "block")]
    table = RouteTable(
        replay_events(medium, [], origin, "").states[0].delay_ms,
        breaks=IntervalSet(
            (time - 100 * MILLISECOND, time + MAX_BREAK_TIME) for time in break_times if time < MAX_TIME
        ),
    )
    direct = reach = {node: hops.get((origin, node), IntervalSet()) for node in plan.nodes}
    for _ in range(MAX_HOP_COUNT - 1):
        relayed = {
            name: unite_sets(reach[peer] & hops[peer, name] for peer in node.peers if (peer, name) in hops)
            for name, node in plan.nodes.items()
        }
        table.reach_by_length.append(relayed)
        reach = {node: direct[node] | relayed[node] for node in plan.nodes}
    return table
