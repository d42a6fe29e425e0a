#!/usr/bin/env python3
"""docs/classification.md, TAK: under overload a newer track replaces a queued one, and the others are still sent.

A feed sends 60 tracks of 300 bytes, each once a second, over a lossless 128 kbit/s satellite link. That is about
1.4 times its rate. At least a quarter of the reports must arrive. With --control the feed has 30 tracks, which fit.
"""

import collections
import time

from lib.harness import run_test
from lib_clients import (
    IS_CONTROL,
    SATELLITE,
    TAK_PORT,
    Lab,
    Recorder,
    build_event,
    build_pair_scenario,
    iterate_at_rate,
    parse_event,
)

RATE_KBIT, TRACK_COUNT, DURATION_S = 128, 60, 30


def check_tracks():
    track_count = TRACK_COUNT // 2 if IS_CONTROL else TRACK_COUNT
    with Lab(build_pair_scenario(SATELLITE.replace("2000", str(RATE_KBIT)))) as lab:
        drone, post = lab.get_pair(settle_s=8)
        recorder, feed = Recorder(post.open_socket(TAK_PORT)), drone.open_socket()
        for tick in iterate_at_rate(track_count, DURATION_S):
            feed.sendto(build_event(f"track-{tick % track_count}", tick, 300), (post.address, TAK_PORT))
        time.sleep(3)
        counts = collections.Counter(parse_event(payload)[0] for payload in recorder.take_payloads())
        print(f"sender's counters: {drone.get_class_counters('position')}")
    summary = f"{counts.total()} of {track_count * DURATION_S} reports arrived, for {len(counts)} tracks"
    print(summary)
    return [summary] * (counts.total() < track_count * DURATION_S / 4)


run_test(check_tracks)
