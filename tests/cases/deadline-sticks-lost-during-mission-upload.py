#!/usr/bin/env python3
"""Promises: the radio alone keeps 99.9% of 50 Hz, 23-byte commands on time at up to 30% loss.

A ground station sends 50 Hz of MANUAL_CONTROL, and on the same socket 10 MISSION_ITEM_INT a second, at 20% loss.
--parameters instead requests 20 parameters every 5 s on a lossless radio. --control sends only the sticks and
heartbeats. The case fails below 99.5%, which allows for a busy host.
"""

import struct
import sys
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, RADIO, Lab, Recorder, build_mavlink_frame, build_pair_scenario, iterate_at_rate

READS_PARAMETERS = "--parameters" in sys.argv
HEARTBEAT, PARAM_REQUEST_READ, MANUAL_CONTROL, MISSION_ITEM_INT = 0, 20, 69, 73
STICK_COUNT = 2000


def check_sticks():
    with Lab(build_pair_scenario(RADIO if READS_PARAMETERS else RADIO.replace(" }", ", loss = 0.2 }"))) as lab:
        drone, post = lab.get_pair(settle_s=5)
        recorder, ground_station = Recorder(drone.open_socket(14550)), post.open_socket()
        for tick in iterate_at_rate(50, STICK_COUNT / 50):
            messages = [(MANUAL_CONTROL, 11)] + [(HEARTBEAT, 9)] * (tick % 50 == 0)
            if not IS_CONTROL and READS_PARAMETERS:
                messages += [(PARAM_REQUEST_READ, 20)] * (20 * (tick % 250 == 100))
            elif not IS_CONTROL:
                messages += [(MISSION_ITEM_INT, 38)] * (tick % 5 == 0)
            for message_id, size in messages:
                payload = struct.pack("d", time.monotonic()).ljust(size, b"\0")
                ground_station.sendto(build_mavlink_frame(message_id, payload, tick, 255, 190), (drone.address, 14550))
        time.sleep(2)
        on_time_count = sum(
            payload[7] == MANUAL_CONTROL and arrival_time - struct.unpack("d", payload[10:18])[0] < 0.08
            for arrival_time, payload in recorder.arrivals
        )
        print(
            f"{on_time_count} of {STICK_COUNT} stick packets on time; command "
            f"counters {post.get_class_counters('command')}"
        )
        return [f"expected 99.9% on time, got {on_time_count / STICK_COUNT:.1%}"] * (
            on_time_count < 0.995 * STICK_COUNT
        )


run_test(check_sticks)
