#!/usr/bin/env python3
"""The first keyframe of a 0.9 Mbit/s H.264 RTP stream must cross an idle 50 Mbit/s link without loss.

The parameter sets precede the first 45 kB keyframe by 2 ms, as separate RTP packets.

Requires root. BIN_DIRECTORY names the directory of kestreld, kestrel and kestrel-lab.
Exit status: 0 if the bound holds, 1 if it does not, 2 for a setup error.
"""

import struct

from lib_clients import build_pair_scenario, replay_datagrams, run_test

SCENARIO = build_pair_scenario('{ name = "link", type = "shared", rate_kbit = 50000, delay_ms = 20 }')


def build_schedule(frame_count):
    schedule = []

    def append_packet(offset_s, frame_index, has_marker, payload):
        header = struct.pack(">BBHII", 0x80, 96 | has_marker << 7, len(schedule), frame_index * 3600, 1)
        schedule.append((offset_s, header + payload))

    for frame_index in range(frame_count):
        offset_s = frame_index / 25
        is_keyframe = frame_index % 30 == 0
        if is_keyframe:
            append_packet(offset_s, frame_index, False, bytes([0x67, 66, 0, 31]) + b"\x55" * 12)
            append_packet(offset_s, frame_index, False, bytes([0x68, 0xCE, 0x3C, 0x80]))
        fragment_count = 38 if is_keyframe else 3
        for fragment_index in range(fragment_count):
            is_last = fragment_index == fragment_count - 1
            fu_header = (5 if is_keyframe else 1) | (fragment_index == 0) << 7 | is_last << 6
            append_packet(offset_s + 0.002, frame_index, is_last, bytes([0x7C, fu_header]) + b"\x88" * 1186)
    return schedule


def main():
    schedule = build_schedule(frame_count=60)
    arrivals = replay_datagrams(SCENARIO, schedule, port=5600, drain_s=1)
    print(f"RTP packets received: expected {len(schedule)}, got {len(arrivals)}")
    return ["RTP packets are missing"] if len(arrivals) != len(schedule) else []


run_test(main)
