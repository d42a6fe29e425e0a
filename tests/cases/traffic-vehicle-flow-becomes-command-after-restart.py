#!/usr/bin/env python3
"""Promise (docs/classification.md): a vehicle's flow is `position`, also with its autopilot's echo of the sticks, and
with its commands to its own camera.

Fault: a restart of the drone's daemon. The first datagram that the new daemon reads is the autopilot's MANUAL_CONTROL
echo, or with --camera its COMMAND_LONG. The flow is then `command` for good, and a log download over an idle, lossless
mesh is policed. With --control, an ATTITUDE message comes first.
"""

import sys
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, MESH, Lab, Recorder, build_mavlink_frame, build_pair_scenario, iterate_at_rate

HEARTBEAT, ATTITUDE, LOG_DATA = (0, 9), (30, 28), (120, 97)
TRIGGER = (76, 33) if "--camera" in sys.argv else (69, 11)


def check_telemetry():
    with Lab(build_pair_scenario(MESH)) as lab:
        drone, post = lab.get_pair()
        recorder, autopilot, sent = Recorder(post.open_socket(14550)), drone.open_socket(), []

        def send_messages(messages):
            for message_id, size in messages:
                payload = len(sent).to_bytes(2, "little").ljust(size, b"\1")
                sent.append(build_mavlink_frame(message_id, payload, len(sent)))
                autopilot.sendto(sent[-1], (post.address, 14550))

        send_messages([HEARTBEAT, ATTITUDE, TRIGGER])
        drone.restart_daemon()
        drone.wait_for_peers()
        time.sleep(3)
        send_messages([ATTITUDE, TRIGGER] if IS_CONTROL else [TRIGGER, ATTITUDE])
        time.sleep(0.5)
        first_index = len(sent)
        for tick in iterate_at_rate(100, 12):
            send_messages([LOG_DATA] * (20 * (tick >= 200)))
            send_messages([HEARTBEAT] * (tick % 100 == 0))
        time.sleep(2)
        ratio = len(set(recorder.take_payloads()) & set(sent[first_index:])) / len(sent[first_index:])
        print(f"{ratio:.1%} arrived; P1 is {drone.get_status()['promises'][0]['state']}")
        for traffic_class in ("command", "position", "default"):
            print(traffic_class, drone.get_class_counters(traffic_class))
        return [f"expected at least 99% of the vehicle's messages, got {ratio:.1%}"] * (ratio < 0.99)


run_test(check_telemetry)
