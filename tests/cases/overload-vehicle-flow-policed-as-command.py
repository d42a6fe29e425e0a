#!/usr/bin/env python3
"""Promise: a log download arrives over an idle, lossless 50 Mbit/s mesh.

The autopilot (system 1, component 1) reports its stick input with one MANUAL_CONTROL message, and then sends
LOG_DATA at 1.7 Mbit/s. At least 99% of the log must arrive. --control leaves the MANUAL_CONTROL message out.
"""

import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, MESH, Lab, Recorder, build_mavlink_frame, build_pair_scenario, iterate_at_rate

HEARTBEAT, MANUAL_CONTROL, LOG_DATA = 0, 69, 120


def check_download():
    with Lab(build_pair_scenario(MESH)) as lab:
        drone, post = lab.get_pair()
        recorder, autopilot, sent_count = Recorder(post.open_socket(14550)), drone.open_socket(), 0
        for tick in iterate_at_rate(100, 12):
            messages = [(HEARTBEAT, 9)] * (tick % 100 == 0) + [(LOG_DATA, 97)] * (20 * (tick >= 200))
            for message_id, size in messages + [(MANUAL_CONTROL, 11)] * (tick == 50 and not IS_CONTROL):
                autopilot.sendto(build_mavlink_frame(message_id, b"\1" * size), (post.address, 14550))
                sent_count += message_id == LOG_DATA
        time.sleep(2)
        ratio = sum(payload[7] == LOG_DATA for payload in recorder.take_payloads()) / sent_count
        status = drone.get_status()
        print(
            f"{ratio:.1%} of the log arrived; command counters {drone.get_class_counters('command')}; "
            f"P1 is {status['promises'][0]['state']}"
        )
        return [f"expected at least 99% of LOG_DATA, got {ratio:.1%}"] * (ratio < 0.99)


run_test(check_download)
