#!/usr/bin/env python3
"""Promise: positions and multicast work on the satellite alone, and `late` means after the deadline.

Fault: a satellite counts as a fast path for positions, so their 500 ms deadline is not stretched, but the clock
bound overstates their age by over 100 ms. On a lossless satellite of 320 ms plus 0 to 70 ms of jitter, every
position is withheld by the sender or discarded as late, although it would take under 400 ms. Group subscriptions
travel as positions, so multicast speech never starts either. Every command arrives. --control has no jitter.
"""

import time

from lib.harness import run_test
from lib_clients import (
    IS_CONTROL,
    SATELLITE,
    TAK_PORT,
    VOICE_GROUP,
    VOICE_PORT,
    Lab,
    Recorder,
    build_event,
    build_mavlink_frame,
    build_pair_scenario,
    iterate_at_rate,
)

RATE_HZ, DURATION_S = 5, 20


def check_classes():
    with Lab(build_pair_scenario(SATELLITE.replace("300", f"320, jitter_ms = {0 if IS_CONTROL else 70}"))) as lab:
        drone, post = lab.get_pair(12, groups=[VOICE_GROUP])
        flows = {
            "positions": (post.address, TAK_PORT),
            "multicast speech": (VOICE_GROUP, VOICE_PORT),
            "commands": (post.address, 14550),
        }
        recorders = {name: Recorder(post.open_socket(port, VOICE_GROUP)) for name, (_, port) in flows.items()}
        sender = drone.open_socket()
        for index in iterate_at_rate(RATE_HZ, DURATION_S):
            sender.sendto(build_event(f"track-{index}", index, 400), flows["positions"])
            sender.sendto(bytes(52), flows["multicast speech"])
            sender.sendto(build_mavlink_frame(0, bytes(9), index), flows["commands"])
        time.sleep(2)
        ratios = {name: len(recorder.arrivals) / (RATE_HZ * DURATION_S) for name, recorder in recorders.items()}
        print(
            f"delivered: {ratios}; receiver's positions: {post.get_class_counters('position')}; "
            f"sender's voice: {drone.get_class_counters('voice')}"
        )
        assert ratios.pop("commands") >= 0.9, "the link does not carry commands"
        return [f"expected at least 90% of {name}, got {ratio:.0%}" for name, ratio in ratios.items() if ratio < 0.9]


run_test(check_classes)
