#!/usr/bin/env python3
"""Promise (docs/classification.md): a vehicle's flow is `position`, "whether datagrams hold whole frames or cut them
anywhere".

Fault: none. A serial bridge sends an autopilot's telemetry in 90-byte datagrams, and then a log at 720 kbit/s. Now
and then a datagram that starts inside a payload looks like exactly one MAVLink 1 frame with a command's id. The
flow is then `command` for good, and the log is policed. The seed puts that in the first 5 s; --control uses another
seed.
"""

import random
import struct
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, MESH, Lab, Recorder, build_mavlink_frame, build_pair_scenario, iterate_at_rate

DATAGRAM_SIZE, SEED, LOG_DATA = 90, 1 if IS_CONTROL else 23, 120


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
    with Lab(build_pair_scenario(MESH)) as lab:
        drone, post = lab.get_pair()
        recorder, bridge = Recorder(post.open_socket(14550)), drone.open_socket()
        frames, pending, sent_count = generate_frames(random.Random(SEED)), b"", 0
        log_frame = build_mavlink_frame(LOG_DATA, b"\1" * 97)
        for rate_hz, duration_s, read_frame in ((64, 8, frames.__next__), (1000, 8, lambda: log_frame)):
            for _ in iterate_at_rate(rate_hz, duration_s):
                while len(pending) < DATAGRAM_SIZE:
                    pending += read_frame()
                bridge.sendto(pending[:DATAGRAM_SIZE], (post.address, 14550))
                pending, sent_count = pending[DATAGRAM_SIZE:], sent_count + 1
        time.sleep(2)
        for traffic_class in ("command", "position"):
            print(traffic_class, drone.get_class_counters(traffic_class))
        received_count = len(recorder.take_payloads())
        return [f"expected {sent_count} datagrams, got {received_count}"] * (received_count < 0.99 * sent_count)


run_test(check_telemetry)
