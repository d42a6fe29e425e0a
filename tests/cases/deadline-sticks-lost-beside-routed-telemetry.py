#!/usr/bin/env python3
"""Promises: 99.9% of stick packets arrive within 80 ms.

A MAVLink router on the post sends a drone 50 Hz of MANUAL_CONTROL, and, as routers do with untargeted messages, the
telemetry of 11 other vehicles at 80 messages a second each. The link is an idle, lossless 50 Mbit/s mesh.
--radio uses the lossless radio and one other vehicle. --control sends the telemetry from a second socket.
"""

import struct
import sys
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

IS_RADIO = "--radio" in sys.argv
VEHICLE_COUNT = 1 if IS_RADIO else 11
MANUAL_CONTROL, HEARTBEAT = 69, 0
# The ids and payload sizes that each vehicle sends at 10 Hz.
TELEMETRY = [(30, 28), (33, 28), (74, 20), (1, 31), (24, 30), (27, 26), (36, 21), (65, 42)]


def check_sticks():
    with Lab(build_pair_scenario(RADIO if IS_RADIO else MESH)) as lab:
        drone, post = lab.get_pair()
        recorder, router, destination = Recorder(drone.open_socket(14550)), post.open_socket(), (drone.address, 14550)
        telemetry_socket, stick_count = post.open_socket() if IS_CONTROL else router, 0
        for tick in iterate_at_rate(200, 20):
            for vehicle in range(VEHICLE_COUNT):
                if (tick + 7 * vehicle) % 20 == 0:
                    for message_id, size in TELEMETRY + [(HEARTBEAT, 9)] * ((tick + 7 * vehicle) % 200 == 0):
                        telemetry_socket.sendto(
                            build_mavlink_frame(message_id, b"\1" * size, tick, vehicle + 2), destination
                        )
            if tick % 4 == 0:
                payload = struct.pack("d", time.monotonic()) + b"\1" * 3
                router.sendto(build_mavlink_frame(MANUAL_CONTROL, payload, tick, 255, 190), destination)
                stick_count += 1
        time.sleep(2)
        on_time_count = sum(
            payload[7] == MANUAL_CONTROL and arrival_time - struct.unpack("d", payload[10:18])[0] < 0.08
            for arrival_time, payload in recorder.arrivals
        )
        print(
            f"{on_time_count} of {stick_count} stick packets on time; command "
            f"counters {post.get_class_counters('command')}"
        )
        return [f"expected 99.9% on time, got {on_time_count / stick_count:.1%}"] * (
            on_time_count < 0.999 * stick_count
        )


run_test(check_sticks)
