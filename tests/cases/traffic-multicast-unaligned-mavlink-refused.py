#!/usr/bin/env python3
"""Promise (docs/classification.md): MAVLink is recognized "whether datagrams hold whole frames or cut them anywhere",
and (docs/field-network.md) the promises apply to multicast too.

Fault: none. A serial bridge sends telemetry in 90-byte datagrams to a group, port 14550, on a lossless mesh. The member
parses each datagram alone, takes payload bytes for a command, and drops it as `wrong_source`. With --control each
datagram is a whole frame.
"""

import random
import struct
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

GROUP, DATAGRAM_SIZE = "239.255.145.50", 90


def generate_frames(generator):
    """Yields HEARTBEAT, ATTITUDE, GLOBAL_POSITION_INT, RAW_IMU and VFR_HUD with noisy values."""
    sequence = 0
    for tick in range(1 << 30):
        time_ms = 600_000 + 25 * tick
        floats = [generator.gauss(0, 0.3) for _ in range(6)]
        shorts = [int(generator.gauss(0, 300)) for _ in range(9)]
        position = 399_000_000 + 7 * tick, -1_213_000_000 + 5 * tick, 900_000 + shorts[0], 50_000 + shorts[0]
        messages = [(0, bytes.fromhex("000000000203510403"))] * (tick % 40 == 0) + [
            (30, struct.pack("<I6f", time_ms, *floats)),
            (33, struct.pack("<I4i3hH", time_ms, *position, *shorts[:3], 9000 + shorts[3])),
            (27, struct.pack("<Q9h", time_ms * 1000, *shorts)),
            (74, struct.pack("<4f2h", 12 + floats[0], 11 + floats[1], 900 + floats[2], floats[3], 90, 45)),
        ]
        for message_id, payload in messages:
            sequence += 1
            yield build_mavlink_frame(message_id, payload, sequence)[:-2] + generator.randbytes(2)


def check_telemetry():
    with Lab(build_pair_scenario(BROADCAST_MESH)) as lab:
        drone, post = lab.get_pair(groups=[GROUP])
        recorder, bridge = Recorder(post.open_socket(14550, GROUP)), drone.open_socket()
        frames, pending = generate_frames(random.Random(1)), b""
        for _ in iterate_at_rate(62, 15):
            while len(pending) < (1 if IS_CONTROL else DATAGRAM_SIZE):
                pending += next(frames)
            size = len(pending) if IS_CONTROL else DATAGRAM_SIZE
            bridge.sendto(pending[:size], (GROUP, 14550))
            pending = pending[size:]
        time.sleep(1)
        counters = post.get_class_counters("position")
        print(f"{len(recorder.take_payloads())} of {62 * 15} datagrams arrived; {counters}")
        refused_count = counters.get("wrong_source", 0)
        return [f"expected no refused datagram, got {refused_count}"] * (refused_count > 0)


run_test(check_telemetry)
