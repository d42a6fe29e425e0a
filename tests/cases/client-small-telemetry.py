#!/usr/bin/env python3
"""15.7 kbit/s of MAVLink telemetry (70 frames of 28 bytes a second) must cross a lossless 23 kbit/s radio.

With --coalesce, the same bytes are sent as datagrams of 7 frames, which shows that the link can carry them.

Requires root. BIN_DIRECTORY names the directory of kestreld, kestrel and kestrel-lab.
Exit status: 0 if the bound holds, 1 if it does not, 2 for a setup error.
"""

import struct
import sys

from lib_clients import build_indexed_frame, build_pair_scenario, replay_datagrams, run_test

SCENARIO = build_pair_scenario('{ name = "link", type = "serial", hub = "post-1", rate_kbit = 23, delay_ms = 10 }')


def main():
    frame_size = 28
    frames = [build_indexed_frame(30, index, frame_size - 12) for index in range(70 * 30)]
    batch_size = 7 if "--coalesce" in sys.argv else 1
    schedule = [
        (index / 70, b"".join(frames[index : index + batch_size])) for index in range(0, len(frames), batch_size)
    ]
    arrivals = replay_datagrams(SCENARIO, schedule, port=14550, drain_s=3)
    frame_count = sum(len(payload) for _, payload in arrivals) // frame_size
    delays_s = sorted(offset_s - struct.unpack_from("<I", payload, 10)[0] / 70 for offset_s, payload in arrivals)
    median_delay_ms = 1000 * delays_s[len(delays_s) // 2] if delays_s else float("inf")
    print(f"frames received: expected at least 99% of {len(frames)}, got {frame_count}")
    print(f"median delay: expected at most 500 ms, got {median_delay_ms:.0f} ms")
    return ["telemetry is missing or delayed"] if frame_count < 0.99 * len(frames) or median_delay_ms > 500 else []


run_test(main)
