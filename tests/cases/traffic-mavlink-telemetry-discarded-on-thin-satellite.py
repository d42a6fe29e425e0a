#!/usr/bin/env python3
"""docs/classification.md, MAVLink: under overload, events (heartbeats, acknowledgements, text) are kept, and state is
thinned to no less than one a second for each message.

An autopilot sends three state messages at 100 Hz, about 1.5 times what a lossless 128 kbit/s satellite link carries,
with GLOBAL_POSITION_INT at 5 Hz and one HEARTBEAT, STATUSTEXT and COMMAND_ACK a second. Each frame is one datagram. 90%
of each event must arrive, and a position every 2.5 s. With --control the link has 2 Mbit/s.
"""

import collections
import struct
import time

from lib.harness import run_test
from lib_clients import (
    IS_CONTROL,
    SATELLITE,
    Lab,
    Recorder,
    build_mavlink_frame,
    build_pair_scenario,
    iterate_at_rate,
)

RATE_HZ, DURATION_S = 100, 30
# The message id, payload size, period and phase of each message. Periods and phases are in cycles.
MESSAGES = {
    "HEARTBEAT": (0, 9, RATE_HZ, 0),
    "ATTITUDE": (30, 28, 1, 0),
    "HIGHRES_IMU": (105, 62, 1, 0),
    "LOCAL_POSITION_NED": (32, 28, 1, 0),
    "GLOBAL_POSITION_INT": (33, 28, RATE_HZ // 5, 1),
    "STATUSTEXT": (253, 51, RATE_HZ, 9),
    "COMMAND_ACK": (77, 10, RATE_HZ, 13),
}


def check_events():
    with Lab(build_pair_scenario(SATELLITE if IS_CONTROL else SATELLITE.replace("2000", "128"))) as lab:
        drone, post = lab.get_pair(settle_s=8)
        recorder, autopilot = Recorder(post.open_socket(14550)), drone.open_socket()
        sent_counts = collections.Counter()
        for tick in iterate_at_rate(RATE_HZ, DURATION_S):
            for name, (message_id, size, period, phase) in MESSAGES.items():
                if tick % period == phase:
                    payload = struct.pack("<I", tick).ljust(size, b"\1")
                    autopilot.sendto(
                        build_mavlink_frame(message_id, payload, sent_counts.total()), (post.address, 14550)
                    )
                    sent_counts[name] += 1
        end_time = time.monotonic()
        print(f"deadlines in force: {drone.get_status('/v1/peers/post-1')['deadlines_ms']}")
        print(f"guaranteed ages: {post.get_status('/v1/peers/drone-1')['guaranteed_ages_ms']}")
        time.sleep(2)
        print(f"sender's counters: {drone.get_class_counters('position')}")
    assert len(recorder.arrivals) > DURATION_S, "no telemetry arrived"
    violations = []
    for name, (message_id, *_) in MESSAGES.items():
        times = [arrival_time for arrival_time, payload in recorder.arrivals if payload[7] == message_id]
        boundaries = [end_time - DURATION_S, *times, end_time]
        max_gap_s = max(second - first for first, second in zip(boundaries, boundaries[1:], strict=False))
        summary = f"{name}: {len(times)} of {sent_counts[name]} arrived; the longest gap was {max_gap_s:.1f} s"
        print(summary)
        is_event = name in ("HEARTBEAT", "STATUSTEXT", "COMMAND_ACK")
        if len(times) < 0.9 * sent_counts[name] if is_event else max_gap_s > 2.5:
            violations.append(summary)
    return violations


run_test(check_events)
