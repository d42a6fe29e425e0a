#!/usr/bin/env python3
"""Promise: a log download yields to live video.

2 Mbit/s of RTP video crosses a lossless 5 Mbit/s LTE link. After 5 s the autopilot sends LOG_DATA at 3.5 Mbit/s, as on
USB or Ethernet. At least 90% of the later frames must be decodable. --control sends the same datagrams to port 9999.
--unaligned cuts the log's frames into datagrams of 500 bytes, and --fragmented into 1,472.
"""

import sys
import time

from lib.harness import run_test
from lib_clients import (
    IS_CONTROL,
    LTE,
    Lab,
    Recorder,
    RtpStream,
    build_mavlink_frame,
    build_pair_scenario,
    iterate_at_rate,
)

HEARTBEAT, LOG_DATA, LOG_RATE_HZ, DURATION_S = 0, 120, 4000, 25


def check_video():
    with Lab(build_pair_scenario(LTE.replace("20000", "5000"))) as lab:
        drone, post = lab.get_pair()
        log_port = 9999 if IS_CONTROL else 14550
        log_recorder, video_recorder = Recorder(post.open_socket(log_port)), Recorder(post.open_socket(5600))
        autopilot, stream = drone.open_socket(), RtpStream(drone.open_socket(), (post.address, 5600))
        for tick in iterate_at_rate(30, DURATION_S):
            stream.send_frame(2_000_000 // 8 // 30, tick % 30 == 0)
            if tick % 30 == 0:
                autopilot.sendto(build_mavlink_frame(HEARTBEAT, b"\1" * 9), (post.address, log_port))
            frame = build_mavlink_frame(LOG_DATA, b"\1" * 97)
            log = frame * (LOG_RATE_HZ // 30 * (tick >= 150))
            size = 1472 if "--fragmented" in sys.argv else 500 if "--unaligned" in sys.argv else len(frame)
            for offset in range(0, len(log), size):
                autopilot.sendto(log[offset : offset + size], (post.address, log_port))
        time.sleep(1)
        flags = stream.list_decodable_frames(video_recorder.take_payloads())
        print(
            f"decodable frames: {sum(flags[:150])} of 150 before, {sum(flags[150:])} of {len(flags) - 150} during the "
            f"download; {len(log_recorder.arrivals)} log datagrams arrived"
        )
        ratio = sum(flags[150:]) / len(flags[150:])
        return [f"expected at least 90% of the frames, got {ratio:.1%}"] * (ratio < 0.9)


run_test(check_video)
