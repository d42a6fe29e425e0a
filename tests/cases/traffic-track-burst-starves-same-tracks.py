#!/usr/bin/env python3
"""docs/classification.md, TAK: "The track that was sent least recently goes first", so every track gets a turn.

A feed sends 60 tracks of 300 bytes at once, each second for 30 s, over a lossless 128 kbit/s LTE link that carries
only some of them in time. Each track must arrive at least 3 times. With --control the link is a 64 kbit/s radio.
"""

import collections
import time

from lib.harness import run_test
from lib_clients import (
    IS_CONTROL,
    LTE,
    RADIO,
    TAK_PORT,
    Lab,
    Recorder,
    build_event,
    build_pair_scenario,
    iterate_at_rate,
    parse_event,
)

TRACK_COUNT, DURATION_S, MIN_REPORT_COUNT = 60, 30, 3


def check_tracks():
    with Lab(build_pair_scenario(RADIO if IS_CONTROL else LTE.replace("20000", "128"))) as lab:
        drone, post = lab.get_pair(settle_s=8)
        recorder, feed = Recorder(post.open_socket(TAK_PORT)), drone.open_socket()
        for tick in iterate_at_rate(1, DURATION_S):
            for index in range(TRACK_COUNT):
                feed.sendto(build_event(f"track-{index}", tick, 300), (post.address, TAK_PORT))
        time.sleep(3)
        counts = collections.Counter(parse_event(payload)[0] for payload in recorder.take_payloads())
        print(f"sender's counters: {drone.get_class_counters('position')}")
    assert counts, "no track arrived"
    report_counts = [counts[f"track-{index}"] for index in range(TRACK_COUNT)]
    print(f"reports of each track: {report_counts}")
    starved_count = sum(count < MIN_REPORT_COUNT for count in report_counts)
    return [f"{starved_count} of {TRACK_COUNT} tracks arrived under {MIN_REPORT_COUNT} times"] * (starved_count > 0)


run_test(check_tracks)
