#!/usr/bin/env python3
"""Promise (docs/classification.md): a MAVLink flow stays in order, on any port and at any alignment.

A serial bridge sends telemetry without any command in 90-byte datagrams to a group, port 15000, on a mesh with 20%
loss. The sender takes some payloads for commands and sends them by unicast, ahead of the others, although no member
would refuse them on this port. With --control each datagram is a whole frame.
"""

import random
import struct
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, Lab, Recorder, build_mavlink_frame, build_pair_scenario, iterate_at_rate

MESH = '{ name = "mesh", type = "shared", rate_kbit = 50000, delay_ms = 10, broadcast = true, loss = 0.2 }'
GROUP, PORT, DATAGRAM_SIZE = "239.255.145.50", 15000, 90


def compute_checksum(data):
    checksum = 0xFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x8408 if checksum & 1 else 0)
    return struct.pack("<H", checksum)


def generate_frames(generator):
    """Yields HEARTBEAT, ATTITUDE, GLOBAL_POSITION_INT, RAW_IMU and VFR_HUD with noisy values and valid checksums."""
    sequence = 0
    for tick in range(1 << 30):
        time_ms = 600_000 + 25 * tick
        floats = [generator.gauss(0, 0.3) for _ in range(6)]
        shorts = [int(generator.gauss(0, 300)) for _ in range(9)]
        position = 399_000_000 + 7 * tick, -1_213_000_000 + 5 * tick, 900_000 + shorts[0], 50_000 + shorts[0]
        messages = [(0, 50, bytes.fromhex("000000000203510403"))] * (tick % 40 == 0) + [
            (30, 39, struct.pack("<I6f", time_ms, *floats)),
            (33, 104, struct.pack("<I4i3hH", time_ms, *position, *shorts[:3], 9000 + shorts[3])),
            (27, 144, struct.pack("<Q9h", time_ms * 1000, *shorts)),
            (74, 20, struct.pack("<4f2h", 12 + floats[0], 11 + floats[1], 900 + floats[2], floats[3], 90, 45)),
        ]
        for message_id, checksum_seed, payload in messages:
            sequence += 1
            frame = build_mavlink_frame(message_id, payload, sequence, signature=b"")[:-2]
            yield frame + compute_checksum(frame[1:] + bytes([checksum_seed]))


def check_order():
    with Lab(build_pair_scenario(MESH)) as lab:
        drone, post = lab.get_pair(groups=[GROUP])
        recorder, bridge = Recorder(post.open_socket(PORT, GROUP)), drone.open_socket()
        frames, pending, indexes = generate_frames(random.Random(1)), b"", {}
        for index in iterate_at_rate(200, 20):
            while len(pending) < (1 if IS_CONTROL else DATAGRAM_SIZE):
                pending += next(frames)
            size = len(pending) if IS_CONTROL else DATAGRAM_SIZE
            indexes[pending[:size]] = index
            bridge.sendto(pending[:size], (GROUP, PORT))
            pending = pending[size:]
        time.sleep(1)
        print("command class:", drone.get_class_counters("command"))
    arrivals = [indexes[payload] for payload in recorder.take_payloads()]
    assert len(arrivals) > len(indexes) / 2, "too few datagrams arrived"
    overtaken_count = sum(index < max(arrivals[: count + 1]) for count, index in enumerate(arrivals))
    print(f"sent={len(indexes)} received={len(arrivals)} overtaken={overtaken_count}")
    return [f"{overtaken_count} datagrams were overtaken"] * (overtaken_count > 0)


run_test(check_order)
