"""When the links and the daemons allowed one node to reach another. All times are on the sender's clock."""

import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from audit.intervals import MAX_TIME, IntervalSet, unite_sets
from audit.links import LinkHistory, build_histories
from audit.plan import POST, Plan
from audit.probes import ClockBound, build_probe_histories
from audit.record import SECOND, Event, Fault, read_events, read_faults, read_packets

SETTLE_TIME = SECOND  # A link or a daemon counts as available when it has been so for this long.
RELAY_SETTLE_TIME = 3 * SECOND
ANY_DELAY_MS = sys.float_info.max


def find_fault_intervals(faults: list[Fault], predicate: Callable[[Fault], bool]) -> IntervalSet:
    return IntervalSet((fault.start, fault.end) for fault in faults if predicate(fault))


def find_working_intervals(histories: list[LinkHistory], min_rate_kbit: float = 0) -> IntervalSet:
    return unite_sets(history.find_usable_intervals(ANY_DELAY_MS, min_rate_kbit) for history in histories)


@dataclass
class Pair:
    forward_links: list[LinkHistory]
    reverse_links: list[LinkHistory]
    faults: list[Fault]  # Of both nodes.
    convert_time: Callable[[int], int] = int  # From the receiver's clock.
    relayed_intervals: IntervalSet = field(default_factory=IntervalSet)

    def find_uptime(self) -> IntervalSet:
        downtime = find_fault_intervals(self.faults, lambda fault: fault.is_downtime)
        return IntervalSet([(-MAX_TIME, MAX_TIME)]) - downtime


def find_relayed_intervals(plan: Plan, directory: Path, events: list[Event], ends: tuple[str, str]) -> IntervalSet:
    """Returns the times at which a running peer of both ends had a shared medium to and from each."""
    media = [medium for medium in plan.media if medium["type"] == "shared"]
    routes = []
    for relay in set(plan.nodes[ends[0]].peers) & set(plan.nodes[ends[1]].peers):
        route = ~find_fault_intervals(read_faults(directory, relay), lambda fault: fault.is_downtime)
        for hop in [(end, relay) for end in ends] + [(relay, end) for end in ends]:
            route &= find_working_intervals(build_histories(media, events, *hop))
        routes.append(route.trim_intervals(RELAY_SETTLE_TIME, SECOND))
    return unite_sets(routes)


def load_pair(plan: Plan, directory: Path, sender: str, receiver: str) -> Pair:
    faults = read_faults(directory, receiver)
    if plan.has_separate_machines:
        forward_probes = read_packets(directory / f"probe.{sender}.{receiver}.received")
        reverse_probes = read_packets(directory / f"probe.{receiver}.{sender}.received")
        convert_time = ClockBound(forward_probes).convert_time
        for fault in faults:
            fault.start, fault.end = convert_time(fault.start), convert_time(fault.end)
        forward_link, reverse_link = build_probe_histories(forward_probes, reverse_probes, convert_time)
        pair = Pair([forward_link], [reverse_link], faults, convert_time)
    else:
        events = read_events(directory / "links.events")
        forward_links = build_histories(plan.media, events, sender, receiver)
        pair = Pair(forward_links, build_histories(plan.media, events, receiver, sender), faults)
        if POST in (sender, receiver):  # No fault leaves any other pair with only a relay.
            pair.relayed_intervals = find_relayed_intervals(plan, directory, events, (sender, receiver))
    pair.faults += read_faults(directory, sender)
    return pair
