#!/usr/bin/env python3
"""The status must not say that a peer's video has stopped while its only camera's frames arrive.

A viewer reconnects, so the camera's RTP goes to another port, as in each new RTSP session. --control keeps the port.
"""

import socket
import struct
import sys
import time

from lib.harness import run_test, start_pair

IS_CONTROL = "--control" in sys.argv
FRAME_RATE, PACKETS_PER_FRAME = 25, 3


def send_video(sender, receiver, port, duration_s, source_id):
    """Sends H.264 keyframes in FU-A packets."""
    with sender.enter_namespace():
        camera = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    with camera:
        for sequence in range(duration_s * FRAME_RATE * PACKETS_PER_FRAME):
            frame, index = divmod(sequence, PACKETS_PER_FRAME)
            is_last = index == PACKETS_PER_FRAME - 1
            header = struct.pack("!BBHII", 0x80, is_last << 7 | 96, sequence, frame * 3600, source_id)
            fragment_header = bytes([0x7C, (index == 0) << 7 | is_last << 6 | 5])
            camera.sendto(header + fragment_header + b"\x88" * 1000, (receiver.address, port))
            if is_last:
                time.sleep(1 / FRAME_RATE)


def test_reconnection():
    with start_pair() as (fleet, sender, receiver):
        send_video(sender, receiver, 40000, 4, 1)
        send_video(sender, receiver, 40000 if IS_CONTROL else 40002, 8, 2)
        status = receiver.request_json("GET", "/v1/status")[1]
        peer = status["peers"][0]
        assert any(stream["state"] == "flowing" for stream in peer["incoming_streams"]), peer["incoming_streams"]
        alerts = [f"{alert['message']}; {alert['remedy']}" for alert in status["alerts"] if alert["topic"] == "video"]
        is_true = peer["incoming_video"] == "flowing" and not alerts
        return [] if is_true else [f"incoming_video is {peer['incoming_video']}, with the alerts {alerts}"]


run_test(test_reconnection)
