"""Replays the recorded link events, to find what each link offered between two nodes at each time.

The result does not depend on the daemons, so a queue that they make never excuses them.
"""

import bisect
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple

from audit.intervals import MAX_TIME, IntervalSet
from audit.plan import POST, is_post
from audit.record import Event

RATE_FALL_RATIO = 0.8
WIRE = {"rate_kbit": math.inf, "delay_ms": 0}  # Between two posts.


class LinkState(NamedTuple):
    """One direction of a link. The state began at some time between start and end."""

    start: int
    end: int
    delay_ms: float  # Includes jitter, retry delays and a foreign queue. Infinite while the link does not work.
    rate_kbit: float  # After loss.


@dataclass
class LinkHistory:
    medium: str
    medium_type: str
    states: list[LinkState]

    def find_intervals(self, predicate: Callable[[LinkState], bool]) -> IntervalSet:
        """Returns the times at which predicate certainly held."""
        ends = [state.end for state in self.states[1:]] + [MAX_TIME]
        pairs = zip(self.states, ends, strict=True)
        return ~IntervalSet((state.start, end) for state, end in pairs if not predicate(state))

    def find_usable_intervals(self, max_delay_ms: float, min_rate_kbit: float = 0) -> IntervalSet:
        return self.find_intervals(lambda state: state.delay_ms <= max_delay_ms and state.rate_kbit >= min_rate_kbit)

    def find_max_delay_ms(self, start: int, end: int) -> float:
        first_index = max(0, bisect.bisect(self.states, start, key=lambda state: state.end) - 1)
        last_index = bisect.bisect(self.states, end, key=lambda state: state.start)
        return max(state.delay_ms for state in self.states[first_index:last_index])

    def find_rate_falls(self) -> IntervalSet:
        return IntervalSet(
            (state.start, state.end + 1)
            for previous, state in zip(self.states, self.states[1:], strict=False)
            if state.rate_kbit < RATE_FALL_RATIO * previous.rate_kbit
        )


def compute_state(medium: dict[str, Any], hops: list[dict[str, Any]], is_cut: bool) -> tuple[float, float]:
    """Returns delay_ms and rate_kbit."""
    rate_kbit = min(hop["rate_kbit"] * hop.get("rate_scale", 1) * (1 - hop.get("loss", 0)) for hop in hops)
    if is_cut or not rate_kbit:
        return math.inf, 0
    retry_delay_ms = medium.get("retries", 0) * medium.get("retry_delay_ms", 0)
    delay_ms = sum(
        hop["delay_ms"] + hop.get("jitter_ms", 0) + retry_delay_ms + hop.get("foreign_bytes", 0) * 8 / hop["rate_kbit"]
        for hop in hops
    )
    return delay_ms, rate_kbit


def replay_events(medium: dict[str, Any], events: list[Event], sender: str, receiver: str) -> LinkHistory:
    """Returns the history from sender to receiver. Only rate_scale may be set on a medium that is not an access one."""
    sides = {(sender, "tx"): dict(medium), (receiver, "rx"): dict(medium)}
    cuts: set[tuple[str, str]] = set()

    def build_state(start: int, end: int) -> LinkState:
        if medium["type"] == "access":
            hops = [side for (node, _), side in sides.items() if not is_post(node)] or [WIRE]
        else:
            hops = [min(sides.values(), key=lambda side: float(side.get("rate_scale", 1)))]
        return LinkState(start, end, *compute_state(medium, hops, bool(cuts)))

    states = [build_state(-MAX_TIME, -MAX_TIME)]
    undone_actions = {"up": "down", "release": "hold", "unblock": "block", "plug": "unplug"}
    for event in events:
        if event["medium"] != medium["name"] or event["peer"] not in ("", sender, receiver):
            continue
        matches = [key for key in sides if key[0] in event["nodes"] and event["direction"] in ("", key[1])]
        for node, direction in matches:
            if event["action"] == "set":
                sides[node, direction].update(event["values"])
            elif event["action"] in undone_actions:
                cuts.discard((node, undone_actions[event["action"]]))
            else:
                cuts.add((node, event["action"]))
        if matches:
            states.append(build_state(event["start"], event["end"]))
    return LinkHistory(medium["name"], medium["type"], states)


def build_histories(media: list[dict[str, Any]], events: list[Event], sender: str, receiver: str) -> list[LinkHistory]:
    """Every node is on every medium. post-1 is the hub of a serial medium, and posts are wired to an access medium."""
    return [
        replay_events(medium, events, sender, receiver)
        for medium in media
        if medium["type"] != "serial" or POST in (sender, receiver)
    ]
