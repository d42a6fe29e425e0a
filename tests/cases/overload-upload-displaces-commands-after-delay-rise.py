#!/usr/bin/env python3
"""Promise: while a fast link is alive, 99.9% of commands arrive within 80 ms, also beside the node's own upload.

Fault: one LTE link with 5% loss carries 50 Hz commands and an upload. Its delay rises from 20 to 40 ms, and 8 s later
its rate falls from 5 to 1.5 Mbit/s. On some pairs a growing share of the commands is then lost, over half after 16 s.
Eight separate pairs run at once. With --control the delay is 40 ms from the start, and the same fall of the rate costs
commands only in its first seconds.
"""

import tempfile
import time

from lib.datagrams import DatagramRecorder, Flow, load_datagrams
from lib.harness import Fleet, run_test
from lib_store import IS_CONTROL, map_parallel

PAIR_COUNT, MESSAGE_COUNT, MESSAGE_BYTES, MAX_MISS_RATIO = 8, 40, 500_000, 0.08


def post_messages(pair):
    for _ in range(MESSAGE_COUNT):
        pair[0].post_message(pair[1], "logs", bytes(MESSAGE_BYTES))


def check_commands():
    names = [f"{role}{index}" for index in range(PAIR_COUNT) for role in ("truck", "post")]
    with Fleet(names, media=["lte"], disk_mib=128) as fleet, tempfile.TemporaryDirectory() as output_directory:
        pairs = [(fleet.nodes[f"truck{index}"], fleet.nodes[f"post{index}"]) for index in range(PAIR_COUNT)]
        for pair in pairs:
            fleet.add_peering(*pair)
            fleet.set_link("lte", *pair, delay_ms=40 if IS_CONTROL else 20, jitter_ms=2, loss=0.05, rate_kbit=5000)
        fleet.start_daemons()
        time.sleep(3)
        with DatagramRecorder([Flow("command", truck, [post]) for truck, post in pairs], output_directory):
            time.sleep(1)
            rise_time = time.monotonic() + 7
            map_parallel(post_messages, pairs)
            time.sleep(max(0, rise_time - time.monotonic()))
            for pair in pairs:
                fleet.set_link("lte", *pair, delay_ms=40)
            time.sleep(8)
            for pair in pairs:
                fleet.set_link("lte", *pair, rate_kbit=1500)
            start_time = time.monotonic() + 4
            time.sleep(26)
        send_times, receptions = load_datagrams(output_directory)
    on_time = {
        (flow, sequence) for flow, sequence, value, _, _ in receptions if value - send_times[flow, sequence] <= 0.08
    }
    miss_ratios = []
    for flow_index in range(PAIR_COUNT):
        keys = [key for key, send_time in send_times.items() if key[0] == flow_index and send_time > start_time]
        miss_ratios.append(round(sum(key not in on_time for key in keys) / len(keys), 3))
    print("miss ratios from 4 s after the last change:", miss_ratios)
    return [f"a pair missed {ratio:.0%} of its commands" for ratio in miss_ratios if ratio > MAX_MISS_RATIO]


run_test(check_commands)
