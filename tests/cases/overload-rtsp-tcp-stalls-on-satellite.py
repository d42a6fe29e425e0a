#!/usr/bin/env python3
"""Promises: a TCP program uses the tunnel unchanged at up to 30% loss.

A 300 kbit/s stream on TCP port 8554 (RTSP, interleaved) crosses the 2 Mbit/s satellite at 30% loss. At least 80% must
arrive. --control uses port 8555, which is in the default class. --loss=RATIO and --cubic vary the case.
"""

import select
import socket
import sys
import threading
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, SATELLITE, Lab, build_pair_scenario, iterate_at_rate

LOSS = next((argument[7:] for argument in sys.argv if argument.startswith("--loss=")), "0.3")
PORT, FRAME_SIZE, FRAME_RATE_HZ, DURATION_S = 8555 if IS_CONTROL else 8554, 1500, 25, 30


def check_stream():
    with Lab(build_pair_scenario(SATELLITE.replace(" }", f", loss = {LOSS} }}"))) as lab:
        drone, post = lab.get_pair()
        listener = drone.open_socket(PORT, kind=socket.SOCK_STREAM)
        listener.listen()
        player = post.open_socket(kind=socket.SOCK_STREAM)
        player.settimeout(40)
        player.connect((drone.address, PORT))
        player.sendall(b"\n")
        camera, _ = listener.accept()
        if "--cubic" in sys.argv:
            camera.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")

        def send_frames():
            for _ in iterate_at_rate(FRAME_RATE_HZ, DURATION_S):
                camera.sendall(bytes(FRAME_SIZE))

        threading.Thread(target=send_frames, daemon=True).start()
        end_time, received_size = time.monotonic() + DURATION_S + 2, 0
        while time.monotonic() < end_time:
            if select.select([player], [], [], 0.2)[0]:
                received_size += len(player.recv(1 << 20))
        ratio = received_size / (FRAME_SIZE * FRAME_RATE_HZ * DURATION_S)
        print(f"loss {LOSS}: received {ratio:.1%} of the stream; video counters {drone.get_class_counters('video')}")
        return [f"expected at least 80% of the stream, got {ratio:.1%}"] * (ratio < 0.8)


run_test(check_stream)
