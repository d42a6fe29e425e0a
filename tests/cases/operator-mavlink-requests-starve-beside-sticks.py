#!/usr/bin/env python3
"""Promise (docs/classification.md): a MAVLink event is "kept, and its flow goes first"; in 0.1.0 it is a command.

Fault: none. A ground station sends sticks at 20 Hz and PARAM_SET at 2 Hz on a 2 Mbit/s link, which its node also fills
with video. PARAM_SET now goes in the class `default`, behind the video. With --control there are no sticks.
"""

import os
import socket
import struct
import threading
import time

from lib.harness import CLASS_PORTS, run_test
from lib_files import IS_CONTROL, start_star

MANUAL_CONTROL, PARAM_SET, HEARTBEAT = (69, 243), (23, 168), (0, 50)
LOAD_PORT = CLASS_PORTS[os.environ.get("LOAD_CLASS", "video")]
LOAD_KBIT, LOSS = int(os.environ.get("LOAD_KBIT", 4000)), float(os.environ.get("LOSS", 0))
LINK_KBIT, STICK_TICKS = int(os.environ.get("LINK_KBIT", 2000)), int(os.environ.get("STICK_TICKS", 5))
REQUEST_COUNT = 40


def make_frame(message, sequence, payload):
    body = bytes([len(payload), 0, 0, sequence % 256, 255, 190, message[0], 0, 0]) + payload
    checksum = 0xFFFF
    for byte in body + bytes([message[1]]):
        byte ^= checksum & 0xFF
        byte = (byte ^ byte << 4) & 0xFF
        checksum = (checksum >> 8 ^ byte << 8 ^ byte << 3 ^ byte >> 4) & 0xFFFF
    return b"\xfd" + body + struct.pack("<H", checksum)


def test_requests_beside_sticks():
    with start_star(rate_kbit=LINK_KBIT, loss=LOSS) as (fleet, station, drone):
        with drone.enter_namespace():
            autopilot, sink = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
        autopilot.bind(("", 14550))
        sink.bind(("", LOAD_PORT))
        with station.enter_namespace():
            client, source = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
        send_times, delays_ms = {}, {}

        def receive_frames():
            while True:
                frame = autopilot.recv(300)
                if frame[7] == PARAM_SET[0]:
                    delays_ms[frame[10]] = round(1000 * (time.monotonic() - send_times[frame[10]]))

        threading.Thread(target=receive_frames, daemon=True).start()
        start_time = time.monotonic()
        for tick in range(-500, 50 * REQUEST_COUNT + 300):  # Of 10 ms.
            time.sleep(max(0, start_time + (tick + 500) / 100 - time.monotonic()))
            for _ in range(LOAD_KBIT // 800):
                source.sendto(bytes(1000), (drone.address, LOAD_PORT))
            if tick % 100 == 0:
                client.sendto(make_frame(HEARTBEAT, tick, bytes([0, 0, 0, 0, 6, 8, 0, 0, 3])), (drone.address, 14550))
            if tick % STICK_TICKS == 0 and not IS_CONTROL:
                client.sendto(make_frame(MANUAL_CONTROL, tick, b"\1" * 11), (drone.address, 14550))
            if tick % 50 == 2 and 0 <= (index := tick // 50) < REQUEST_COUNT:
                send_times[index] = time.monotonic()
                client.sendto(make_frame(PARAM_SET, tick, bytes([index]) + b"\1" * 22), (drone.address, 14550))
        print(f"delays_ms={sorted(delays_ms.values())}")
        count = sum(delay <= 1000 for delay in delays_ms.values())
        return [] if count >= 0.9 * REQUEST_COUNT else [f"{count} of {REQUEST_COUNT} PARAM_SET arrived within 1 s"]


run_test(test_requests_beside_sticks)
