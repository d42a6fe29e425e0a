#!/usr/bin/env python3
"""Promise: a UDP program in the `default` class gets what the remaining link can carry.

Fault: a default flow is limited only above 64 queued packets, which take longer than their 6 s lifetime on a radio. The
oldest packet is then always begun too late and expires in transmission. After the mesh fails, 80 kbit/s of MAVLink
telemetry in 1,000-byte datagrams (a router that coalesces frames) keeps the lossless 64 kbit/s radio full and delivers
nothing. --control sends the same frames in 200-byte datagrams.
"""

import time

from lib.harness import run_test
from lib_clients import (
    IS_CONTROL,
    MESH,
    RADIO,
    Lab,
    Recorder,
    build_mavlink_frame,
    build_pair_scenario,
    iterate_at_rate,
)

OFFERED_KBIT, DURATION_S, MEASURED_S, FRAME_SIZE = 80, 45, 15, 40


def check_goodput():
    frame_count = 5 if IS_CONTROL else 25
    with Lab(build_pair_scenario(MESH, RADIO)) as lab:
        drone, post = lab.get_pair()
        recorder, sender = Recorder(post.open_socket(14550)), drone.open_socket()
        lab.run_lab("cut", "mesh")
        for index in iterate_at_rate(OFFERED_KBIT * 125 / (frame_count * FRAME_SIZE), DURATION_S):
            sender.sendto(build_mavlink_frame(30, bytes(FRAME_SIZE - 12), index) * frame_count, (post.address, 14550))
        start_time = time.monotonic() - MEASURED_S
        goodput_kbit = (
            sum(len(payload) for arrival_time, payload in recorder.arrivals if arrival_time > start_time)
            / 125
            / MEASURED_S
        )
        print(
            f"goodput_kbit={goodput_kbit:.1f} in the last {MEASURED_S} s; sender: {drone.get_class_counters('default')}"
        )
        return [f"expected at least 16 of 64 kbit/s, got {goodput_kbit:.1f}"] * (goodput_kbit < 16)


run_test(check_goodput)
