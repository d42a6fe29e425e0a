#!/usr/bin/env python3
"""docs/classification.md, MAVLink: under overload a command is "kept, and its flow goes first", while state is
thinned.

A ground station sends COMMAND_LONG at 5 Hz and no stick input. Its MAVLink router also forwards the telemetry of 11
other vehicles in that flow, 800 messages a second in all, over an idle lossless 50 Mbit/s mesh. 98% of the commands
must arrive. With --lte the link has 200 kbit/s, and the telemetry 400 messages a second. With --control the ground
station also sends stick input at 10 Hz, which moves the telemetry out of the command class.
"""

import random
import struct
import sys
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, LTE, MESH, Lab, Recorder, build_mavlink_frame, build_pair_scenario, iterate_at_rate

HEARTBEAT, ATTITUDE, GLOBAL_POSITION_INT, MANUAL_CONTROL, COMMAND_LONG = 0, 30, 33, 69, 76
MEDIUM, RATE_HZ = (LTE.replace("20000", "200"), 400) if "--lte" in sys.argv else (MESH, 800)
DURATION_S, VEHICLE_COUNT, COMMAND_PERIOD = 20, 11, RATE_HZ // 5


def check_commands():
    with Lab(build_pair_scenario(MEDIUM)) as lab:
        drone, post = lab.get_pair(settle_s=5)
        recorder, router = Recorder(drone.open_socket(14550)), post.open_socket()
        generator, commands, command_tick = random.Random(1), set(), 0

        def send_frame(message_id, payload, sequence, system_id=255, component_id=190):
            frame = build_mavlink_frame(message_id, payload, sequence, system_id, component_id)
            router.sendto(frame, (drone.address, 14550))
            return frame

        for tick in iterate_at_rate(RATE_HZ, DURATION_S):
            if tick % RATE_HZ == 0:
                send_frame(HEARTBEAT, bytes([0, 0, 0, 0, 6, 8, 0, 0, 3]), tick)
            if IS_CONTROL and tick % (RATE_HZ // 10) == 0:
                send_frame(MANUAL_CONTROL, b"\1" * 11, tick)
            if tick % COMMAND_PERIOD == 0:
                command_tick = tick + generator.randrange(COMMAND_PERIOD)
            if tick == command_tick:
                commands.add(send_frame(COMMAND_LONG, struct.pack("<I", tick).ljust(33, b"\1"), tick))
            round_index, vehicle_index = divmod(tick, VEHICLE_COUNT)
            send_frame((ATTITUDE, GLOBAL_POSITION_INT)[round_index % 2], b"\1" * 28, round_index, 2 + vehicle_index, 1)
        time.sleep(2)
        print(f"command counters at the sender: {post.get_class_counters('command')}")
        received_count = len(commands.intersection(recorder.take_payloads()))
    summary = f"{received_count} of {len(commands)} COMMAND_LONG arrived"
    print(summary)
    return [summary] * (received_count < 0.98 * len(commands))


run_test(check_commands)
