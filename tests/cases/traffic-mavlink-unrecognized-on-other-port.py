#!/usr/bin/env python3
"""docs/classification.md: MAVLink is recognized "on any UDP port from its first heartbeat", "whether datagrams hold
whole frames or cut them anywhere".

A ground station sends MANUAL_CONTROL at 25 Hz to port 5760. Each second, a valid heartbeat follows it in the same
datagram. The flow must be in the command class after the first heartbeat. With --control the heartbeat comes first.
"""

import struct
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, MESH, Lab, build_mavlink_frame, build_pair_scenario, iterate_at_rate

RATE_HZ, DURATION_S, HEARTBEAT_SEED = 25, 8, 50


def build_heartbeat(sequence):
    frame, checksum = build_mavlink_frame(0, bytes([0, 0, 0, 0, 6, 8, 0, 0, 3]), sequence, 255, 190)[:-2], 0xFFFF
    for byte in frame[1:] + bytes([HEARTBEAT_SEED]):
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x8408 if checksum & 1 else 0)
    return frame + struct.pack("<H", checksum)


def check_class():
    with Lab(build_pair_scenario(MESH)) as lab:
        drone, post = lab.get_pair()
        with drone.open_socket(5760), post.open_socket() as station:
            for tick in iterate_at_rate(RATE_HZ, DURATION_S):
                frames = [build_mavlink_frame(69, b"\1" * 11, tick, 255, 190)]
                if tick % RATE_HZ == 0:
                    frames.insert(0 if IS_CONTROL else 1, build_heartbeat(tick))
                station.sendto(b"".join(frames), (drone.address, 5760))
            time.sleep(1)
        counts = {name: post.get_class_counters(name).get("offered_packets", 0) for name in ("command", "default")}
    print(f"datagrams by class: {counts}")
    return [f"after {DURATION_S} heartbeats, the classes are {counts}"] * (counts["default"] > RATE_HZ)


run_test(check_class)
