#!/usr/bin/env python3
"""Promise: a newer position replaces a queued older one, so a slow link carries the newest positions.

Fault: a newer position also replaces the one that is partly transmitted. A source that reports faster than the radio
transmits one report (700 bytes at 20 Hz, lossless 64 kbit/s) delivers almost none. --control reports at 5 Hz.
"""

import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, RADIO, TAK_PORT, Lab, Recorder, build_event, build_pair_scenario, iterate_at_rate


def check_positions():
    with Lab(build_pair_scenario(RADIO)) as lab:
        drone, post = lab.get_pair()
        recorder, sender = Recorder(post.open_socket(TAK_PORT)), drone.open_socket()
        start_time = time.monotonic()
        for index in iterate_at_rate(5 if IS_CONTROL else 20, 10):
            sender.sendto(build_event("drone-1", index, 700), (post.address, TAK_PORT))
        times = [start_time, *(arrival_time for arrival_time, _ in recorder.arrivals), time.monotonic()]
        max_gap_s = max(second - first for first, second in zip(times, times[1:], strict=False))
        print(
            f"received {len(times) - 2} of {index + 1}, max_gap_s={max_gap_s:.2f}; "
            f"{drone.get_class_counters('position')}"
        )
        return [f"expected a position at least every 2 s, got a gap of {max_gap_s:.1f} s"] * (max_gap_s > 2)


run_test(check_positions)
