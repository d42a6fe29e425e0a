"""Derives clock offsets and link delays between two machines from the probes that crossed outside the tunnel."""

import bisect
import itertools
import math
from collections.abc import Callable

from audit.intervals import MAX_TIME
from audit.links import LinkHistory, LinkState
from audit.record import MILLISECOND, Packet

MAX_DRIFT = 50e-6
MIN_OUTAGE_TIME = 200 * MILLISECOND
STATE_DURATION = 200 * MILLISECOND
ROUND_TRIP_SAMPLE_COUNT = 25


class ClockBound:
    """Maps a receiver's time to the earliest time that the sender's clock can then have shown.

    A probe cannot arrive before it is sent, so an age computed with this bound is never too high. It is too low by the
    probes' least delay, plus MAX_DRIFT times the time to that probe.
    """

    def __init__(self, probes: list[Packet]) -> None:
        self.times = [arrival_time for _, arrival_time, _ in probes]
        self.offsets = [float(arrival_time - send_time) for send_time, arrival_time, _ in probes]
        for indexes in (range(len(probes)), reversed(range(len(probes)))):
            for neighbor, index in itertools.pairwise(indexes):
                self.offsets[index] = min(self.offsets[index], self.extrapolate_offset(neighbor, self.times[index]))

    def extrapolate_offset(self, index: int, time: int) -> float:
        return self.offsets[index] + MAX_DRIFT * abs(time - self.times[index])

    def convert_time(self, time: int) -> int:
        return time - int(self.extrapolate_offset(max(0, bisect.bisect_right(self.times, time) - 1), time))


def build_history(delays: list[tuple[int, int]]) -> LinkHistory:
    """delays holds each probe's time and delay. The link's rate is unknown, and is taken as sufficient."""
    states = [LinkState(-MAX_TIME, -MAX_TIME, math.inf, 0)]
    for _, group in itertools.groupby(sorted(delays), lambda probe: probe[0] // STATE_DURATION):
        times, group_delays = zip(*group, strict=True)
        if times[0] - states[-1].end <= MIN_OUTAGE_TIME:
            states.pop()
        states.append(LinkState(times[0], times[0], max(group_delays) / MILLISECOND, math.inf))
        states.append(LinkState(times[-1], times[-1], math.inf, 0))
    return LinkHistory("network", "access", states)


def build_probe_histories(
    forward_probes: list[Packet], reverse_probes: list[Packet], convert_time: Callable[[int], int]
) -> tuple[LinkHistory, LinkHistory]:
    """Returns the forward and the reverse history, with upper bounds on their delays.

    convert_time leaves out the least forward delay, so a reverse probe's converted age is a round trip. That of the
    next reverse probes is added to each forward age.
    """
    reverse_delays = [(arrival, arrival - convert_time(send_time)) for send_time, arrival, _ in reverse_probes]
    reverse_times = [time for time, _ in reverse_delays]
    round_trips = [delay for _, delay in reverse_delays]
    forward_delays = []
    for send_time, arrival, _ in forward_probes:
        index = bisect.bisect(reverse_times, send_time)
        round_trip = min(round_trips[index : index + ROUND_TRIP_SAMPLE_COUNT], default=MAX_TIME)
        forward_delays.append((send_time, convert_time(arrival) - send_time + round_trip))
    return build_history(forward_delays), build_history(reverse_delays)
