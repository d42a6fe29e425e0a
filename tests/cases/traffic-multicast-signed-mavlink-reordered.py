#!/usr/bin/env python3
"""Promise (docs/classification.md): "A flow stays in order, because a receiver rejects an overtaken signed frame", and
only unsigned datagrams leave their flow's class.

Fault: 20% loss on the mesh. An autopilot sends signed telemetry to a group, and two COMMAND_LONG messages a second to
its gimbal in the same flow. Each of those takes the `command` class alone. --control sends the same flow by unicast.
"""

import itertools
import time

from lib.harness import run_test
from lib_clients import (
    BROADCAST_MESH,
    IS_CONTROL,
    Lab,
    Recorder,
    build_mavlink_frame,
    build_pair_scenario,
    iterate_at_rate,
)

GROUP = "239.255.145.50"
HEARTBEAT, ATTITUDE, COMMAND_LONG = 0, 30, 76


def check_order():
    with Lab(build_pair_scenario(BROADCAST_MESH.replace(" }", ", loss = 0.2 }"))) as lab:
        drone, post = lab.get_pair(groups=[GROUP])
        recorder, autopilot = Recorder(post.open_socket(14550, GROUP)), drone.open_socket()
        for index in iterate_at_rate(60, 20):
            message_id = HEARTBEAT if index % 60 == 0 else COMMAND_LONG if index % 30 == 15 else ATTITUDE
            frame = build_mavlink_frame(
                message_id, index.to_bytes(4, "little") + b"\1" * 24, index, signature=bytes(13)
            )
            autopilot.sendto(frame, (post.address if IS_CONTROL else GROUP, 14550))
        time.sleep(2)
        indexes = [int.from_bytes(payload[10:14], "little") for payload in recorder.take_payloads()]
        overtaken_count = sum(
            index < newest for index, newest in zip(indexes, itertools.accumulate(indexes, max), strict=False)
        )
        print(f"{len(indexes)} of 1200 frames arrived; command counters {drone.get_class_counters('command')}")
        return [f"expected no overtaken signed frame, got {overtaken_count}"] * (overtaken_count > 0)


run_test(check_order)
