#!/usr/bin/env python3
"""Measures late commands and command blackouts between two real daemons on one emulated link.

Usage: measure_timing.py [CASE...]. Each case has its own pair of daemons, and all run concurrently.
A case fails if a command arrives after 80 ms although its direction's delay is at most 60 ms, or if no command
arrives for over 1 s plus the delay although the link delivers every probe that bypasses the tunnel.
"""

import dataclasses
import os
import sys
import time

from lib.datagrams import DatagramRecorder, Flow, load_datagrams
from lib.harness import DEADLINES_MS, Fleet, run_test

DURATION_S = int(os.environ.get("DURATION_S", 50))
WARMUP_S = int(os.environ.get("WARMUP_S", 6))
MAX_FAST_DELAY_MS = 60
MAX_BLACKOUT_S = 1


@dataclasses.dataclass
class Case:
    up_ms: float
    down_ms: float
    # Each event is (time_s, "up" or "down" or "both", changes for Fleet.set_direction).
    events: list = dataclasses.field(default_factory=list)
    jitter_ms: float = 2
    loss: float = 0
    has_satellite: bool = False


def build_spikes(queue_ms, direction="up"):
    return [(time_s + 0.003 * time_s, direction, {"queue_ms": queue_ms}) for time_s in range(10, DURATION_S - 2, 2)]


def build_standing_queue(start_s, end_s, direction, base_ms, min_queue_ms, max_queue_ms):
    """A sawtooth like that of another host's TCP flow. Its period is 3 s."""
    step_count = int((end_s - start_s) * 20)
    return [
        (
            start_s + step / 20,
            direction,
            {"delay_ms": base_ms + min_queue_ms + (max_queue_ms - min_queue_ms) * (step % 60) / 60},
        )
        for step in range(step_count)
    ] + [(end_s, direction, {"delay_ms": base_ms})]


CASES = {
    "symmetric_30_spike": Case(30, 30, build_spikes(120)),
    **{f"up_{up}_down_15_spike": Case(up, 15, build_spikes(120)) for up in (30, 45, 55, 60, 75, 90, 110)},
    "up_55_down_5_spike": Case(55, 5, build_spikes(120)),
    **{f"round_trip_{value}": Case(value / 2, value / 2) for value in (100, 120, 130, 140, 160, 200, 300, 400, 600)},
    **{
        f"round_trip_{value}_jitter_15": Case(value / 2, value / 2, jitter_ms=15, loss=0.02)
        for value in (100, 110, 120, 130, 200, 300)
    },
    **{f"up_{up}_down_15": Case(up, 15) for up in (90, 120, 150, 250)},
    **{
        f"step_30_to_{value}": Case(30, 30, [(10, "both", {"delay_ms": value})])
        for value in (45, 50, 55, 60, 75, 100, 150, 300)
    },
    "step_20_to_50": Case(20, 20, [(10, "both", {"delay_ms": 50})]),
    "step_10_to_45": Case(10, 10, [(10, "both", {"delay_ms": 45})]),
    "step_up_30_to_70": Case(30, 30, [(10, "up", {"delay_ms": 70})]),
    **{
        f"delay_{delay}_jitter_{jitter}": Case(delay, delay, jitter_ms=jitter, loss=0.02)
        for delay, jitter in ((35, 10), (40, 15), (45, 10), (45, 15), (50, 10), (40, 25))
    },
    "step_100_to_30": Case(100, 100, [(15, "both", {"delay_ms": 30})]),
    "step_up_30_to_120": Case(30, 30, [(10, "up", {"delay_ms": 120})]),
    "step_30_to_55_with_satellite": Case(30, 30, [(10, "both", {"delay_ms": 55})], has_satellite=True),
    "queue_up_50_to_150_with_satellite": Case(
        30, 30, build_standing_queue(10, 45, "up", 30, 50, 150), has_satellite=True
    ),
    "queue_up_400_to_900_with_satellite": Case(
        30, 30, build_standing_queue(10, 45, "up", 30, 400, 900), has_satellite=True
    ),
    "cut_to_satellite": Case(30, 30, [(15, "both", {"is_cut": True})], has_satellite=True),
    **{
        f"stall_{value}{suffix}": Case(
            30,
            30,
            [(time_s, "both", {"queue_ms": value}) for time_s in range(10, DURATION_S - 4, 5)],
            has_satellite=bool(suffix),
        )
        for value in (250, 500, 1000)
        for suffix in ("", "_with_satellite")
    },
    "swap_50_15": Case(15, 50, [(15, "up", {"delay_ms": 50}), (15, "down", {"delay_ms": 15})] + build_spikes(120)),
    "queue_up_50_to_150": Case(30, 30, build_standing_queue(10, 45, "up", 30, 50, 150)),
    "queue_up_150_to_400": Case(30, 30, build_standing_queue(10, 45, "up", 30, 150, 400)),
    "queue_up_400_to_900": Case(30, 30, build_standing_queue(10, 45, "up", 30, 400, 900)),
    "queue_up_50_to_150_from_start": Case(110, 30, build_standing_queue(0, 45, "up", 30, 50, 150)),
    "queue_up_150_to_400_from_start": Case(230, 30, build_standing_queue(0, 45, "up", 30, 150, 400)),
}


def get_longest_gap(times, start_time, end_time):
    boundaries = [start_time] + sorted(value for value in times if start_time < value < end_time) + [end_time]
    return max(second - first for first, second in zip(boundaries, boundaries[1:], strict=False))


def measure_cases(names):
    cases, violations = [CASES[name] for name in names], []
    with Fleet(
        [f"{role}-{index}" for index in range(len(cases)) for role in ("drone", "post")], ["lte", "satellite"], 32
    ) as fleet:
        flows, labels, events, pairs = [], [], [], []
        for index, case in enumerate(cases):
            drone, post = fleet.nodes[f"drone-{index}"], fleet.nodes[f"post-{index}"]
            fleet.add_peering(drone, post)
            if case.has_satellite:
                fleet.set_link("satellite", drone, post, delay_ms=300, rate_kbit=2000)
            directions = {"up": (drone, post), "down": (post, drone)}
            pairs.append(directions)
            for direction, (source, destination) in directions.items():
                delay_ms = case.up_ms if direction == "up" else case.down_ms
                fleet.set_direction(
                    "lte",
                    source,
                    destination,
                    delay_ms=delay_ms,
                    jitter_ms=case.jitter_ms,
                    loss=case.loss,
                    rate_kbit=20000,
                    is_cut=True,
                )
                flows += [
                    Flow("command", source, [destination]),
                    Flow("default", source, [destination], address=f"10.100.0.{destination.index}"),
                ]
                labels.append((names[index], direction))
                events += [
                    (time_s, source, destination, changes)
                    for time_s, target, changes in case.events
                    if target in (direction, "both")
                ]
                events.append((0, source, destination, {"is_cut": False}))
        for node in fleet.nodes.values():
            node.start_daemon(is_new_boot=True, should_wait=False)
        time.sleep(1)
        with DatagramRecorder(flows, fleet.directory):
            start_time = time.monotonic()
            for time_s, source, destination, changes in sorted(events, key=lambda event: event[0]):
                time.sleep(max(0, start_time + time_s - time.monotonic()))
                fleet.set_direction("lte", source, destination, **changes)
            time.sleep(max(0, start_time + DURATION_S - time.monotonic()))
        send_times, receptions = load_datagrams(fleet.directory)
    first_time, last_time = start_time + WARMUP_S, start_time + DURATION_S
    print(
        "| case | direction | sent | delivered | over 80 ms | max age ms | longest blackout s | probes delivered | "
        "probes within 80 ms | probe min, median ms | longest probe gap s | first command s |"
    )
    for index, (name, direction) in enumerate(labels):
        commands, probes = (
            [
                (send_times[flow, sequence], (receive_time - send_times[flow, sequence]) * 1000)
                for flow, sequence, receive_time, _, _ in receptions
                if flow == 2 * index + offset and first_time < send_times[flow, sequence] < last_time
            ]
            for offset in (0, 1)
        )
        sent_count = sum(
            flow == 2 * index and first_time < send_time < last_time for (flow, _), send_time in send_times.items()
        )
        ages, probe_ages = [age for _, age in commands], sorted(age for _, age in probes)
        late_count = sum(age > DEADLINES_MS["command"] for age in ages)
        blackout_s, probe_gap_s = (
            get_longest_gap([send_time for send_time, _ in samples], first_time, last_time)
            for samples in (commands, probes)
        )
        first_delivery_s = min(
            (receive_time - start_time for flow, _, receive_time, _, _ in receptions if flow == 2 * index),
            default=float("inf"),
        )
        print(
            f"| {name} | {direction} | {sent_count} | {len(ages)} | {late_count} | {max(ages, default=0):.1f} | "
            f"{blackout_s:.2f} | {len(probes)} | {sum(age <= 80 for age in probe_ages)} | "
            f"{probe_ages[0]:.0f}, {probe_ages[len(probes) // 2]:.0f} | {probe_gap_s:.2f} | {first_delivery_s:.1f} |"
        )
        if name.startswith(("stall", "cut")):
            continue  # The link is unusable for a time, so these cases only report measurements.
        if (
            late_count
            and probe_ages[len(probes) // 10] <= MAX_FAST_DELAY_MS + 3
            and not name.startswith(("step", "queue"))
        ):
            violations.append(f"{name} {direction}: {late_count} commands after 80 ms, max age {max(ages):.1f} ms")
        if blackout_s > MAX_BLACKOUT_S > probe_gap_s:
            violations.append(
                f"{name} {direction}: no command for {blackout_s:.1f} s; longest probe gap {probe_gap_s:.2f} s"
            )
    return violations


if __name__ == "__main__":
    run_test(lambda: measure_cases(sys.argv[1:] or list(CASES)[:10]))
