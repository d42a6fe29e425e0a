"""When the links and the daemons allowed one node to reach another. All times are on the sender's clock."""

import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from audit.intervals import MAX_TIME, IntervalSet, unite_sets
from audit.links import LinkHistory, build_histories
from audit.plan import Plan
from audit.probes import ClockBound, build_probe_histories
from audit.record import SECOND, Fault, read_events, read_faults, read_packets

SETTLE_TIME = SECOND  # A link or a daemon counts as available when it has been so for this long.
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
    routes: list[tuple[float, IntervalSet]] = field(default_factory=list)  # Each one's delay_ms, and when it worked.
    route_breaks: IntervalSet = field(default_factory=IntervalSet)  # When a route may have been broken unnoticed.

    @property
    def relayed_intervals(self) -> IntervalSet:
        return unite_sets(intervals for _, intervals in self.routes)

    def find_uptime(self) -> IntervalSet:
        downtime = find_fault_intervals(self.faults, lambda fault: fault.is_downtime)
        return IntervalSet([(-MAX_TIME, MAX_TIME)]) - downtime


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
    pair.faults += read_faults(directory, sender)
    return pair
