#!/usr/bin/env python3
"""Promise (docs/classification.md): losses are repaired; TAK chat is resent and "delivered once".

Fault: 30% loss on a 35 ms link. TAK chat events of 2,000 bytes (two IPv4 fragments) cross beside a 4 Mbit/s video
stream of 1,472-byte datagrams, which is ffmpeg's default and is also fragmented. Kestrel delivers a first fragment
at once, and its repaired second fragment after over 64 fragments of the video. Linux then discards the datagram
(the default of net.ipv4.ipfrag_max_dist), while the status counts both fragments as delivered. With --control the
video's datagrams have 1,316 bytes. With --sysctl the receiver has ipfrag_max_dist = 0.
"""

import os
import select
import socket
import sys
import threading
import time
from pathlib import Path

from lib.harness import run_test, start_pair

VIDEO_DATAGRAM_BYTES = 1316 if "--control" in sys.argv else 1472
TAK_PORT, VIDEO_PORT = 4242, 5600
FRAME_RATE, DATAGRAMS_PER_FRAME, FRAMES_PER_EVENT = 30, 11, 6
WARMUP_FRAME_COUNT, EVENT_COUNT = 90, 120


def build_chat_event(index):
    event = (
        f'<?xml version="1.0"?><event version="2.0" uid="GeoChat.{index}" type="b-t-f" how="h-g-i-g-o">'
        '<point lat="0" lon="0" hae="0" ce="0" le="0"/><detail><remarks>{}</remarks></detail></event>'
    )
    return event.format("x" * (2002 - len(event))).encode()


def test_fragmented_events():
    with start_pair() as (fleet, sender, receiver):
        fleet.set_link("mesh", sender, receiver, loss=0.3, delay_ms=35)
        with receiver.enter_namespace():
            if "--sysctl" in sys.argv:
                Path("/proc/sys/net/ipv4/ipfrag_max_dist").write_text("0")
            event_listener, video_listener = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
            event_listener.bind((receiver.address, TAK_PORT))
            video_listener.bind((receiver.address, VIDEO_PORT))
        with sender.enter_namespace():
            event_socket, video_socket = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
        events = []

        def receive_events():
            while select.select([event_listener], [], [], 6)[0]:
                events.append(event_listener.recv(4000))

        time.sleep(2)
        reader = threading.Thread(target=receive_events, daemon=True)
        reader.start()
        start_time = time.monotonic()
        for frame in range(-WARMUP_FRAME_COUNT, EVENT_COUNT * FRAMES_PER_EVENT):
            time.sleep(max(0, start_time + (frame + WARMUP_FRAME_COUNT) / FRAME_RATE - time.monotonic()))
            if frame >= 0 and frame % FRAMES_PER_EVENT == 0:
                event_socket.sendto(build_chat_event(frame), (receiver.address, TAK_PORT))
            for _ in range(DATAGRAMS_PER_FRAME):
                video_socket.sendto(os.urandom(VIDEO_DATAGRAM_BYTES), (receiver.address, VIDEO_PORT))
        reader.join()
        counters = receiver.request_json("GET", "/v1/status")[1]["classes"]["position"]
        delivered_count = counters["delivered_packets"]
        print(f"event_count={len(events)} of {EVENT_COUNT}; delivered_packets={delivered_count} of {2 * EVENT_COUNT}")
        assert delivered_count > 1.9 * EVENT_COUNT, counters
        # Each fragment that Kestrel did not deliver explains one missing event.
        discarded_count = EVENT_COUNT - len(events) - (2 * EVENT_COUNT - delivered_count)
        violation = f"{discarded_count} events were lost although their fragments were delivered"
        return [violation] if discarded_count > 2 else []


run_test(test_fragmented_events)
