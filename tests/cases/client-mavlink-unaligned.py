#!/usr/bin/env python3
"""A MAVLink byte stream that a serial bridge splits into 32-byte datagrams must arrive in order on a lossless radio.

Each second has 8 telemetry frames of 40 bytes, then a heartbeat in its own datagram. A heartbeat that overtakes
earlier datagrams is inserted into a telemetry frame.

Requires root. BIN_DIRECTORY names the directory of kestreld, kestrel and kestrel-lab.
Exit status: 0 if the bound holds, 1 if it does not, 2 for a setup error.
"""

from lib_clients import build_indexed_frame, build_pair_scenario, replay_datagrams, run_test

SCENARIO = build_pair_scenario('{ name = "link", type = "serial", hub = "post-1", rate_kbit = 64, delay_ms = 10 }')


def main():
    schedule = []
    frames = []
    for second in range(10):
        burst_frames = [build_indexed_frame(30, 8 * second + index, 28) for index in range(8)]
        burst = b"".join(burst_frames)
        schedule += [(second, burst[offset : offset + 32]) for offset in range(0, len(burst), 32)]
        schedule.append((second + 0.02, build_indexed_frame(0, second, 9)))
        frames += burst_frames
    stream = b"".join(payload for _, payload in replay_datagrams(SCENARIO, schedule, port=14550, drain_s=2))
    intact_count = sum(frame in stream for frame in frames)
    print(f"intact telemetry frames: expected {len(frames)}, got {intact_count}")
    return ["telemetry frames are damaged or missing"] if intact_count != len(frames) else []


run_test(main)
