#!/usr/bin/env python3
"""docs/classification.md, TAK: alerts go first, also in a multicast group.

A feed sends 200 tracks at once to the TAK group every 2 s, on an idle lossless 50 Mbit/s mesh with broadcasts. An
emergency alert follows 20 ms later. Every alert must arrive, and every track at least once. With --control the mesh has
no broadcasts, so the daemon sends unicast copies.
"""

import time

from lib.harness import run_test
from lib_clients import (
    BROADCAST_MESH,
    IS_CONTROL,
    MESH,
    TAK_GROUP,
    TAK_PORT,
    Lab,
    Recorder,
    build_event,
    build_pair_scenario,
    parse_event,
)

TRACK_COUNT, BURST_COUNT = 200, 8


def check_burst():
    with Lab(build_pair_scenario(MESH if IS_CONTROL else BROADCAST_MESH)) as lab:
        drone, post = lab.get_pair(settle_s=6, groups=[TAK_GROUP])
        recorder = Recorder(drone.open_socket(TAK_PORT, group=TAK_GROUP))
        feed, client = post.open_socket(), post.open_socket()
        for sequence in range(BURST_COUNT):
            for index in range(TRACK_COUNT):
                feed.sendto(build_event(f"track-{index}", sequence, 400), (TAK_GROUP, TAK_PORT))
            time.sleep(0.02)
            client.sendto(build_event("alert", sequence, 400, "b-a-o-tbl"), (TAK_GROUP, TAK_PORT))
            time.sleep(2)
        uids = [parse_event(payload)[0] for payload in recorder.take_payloads()]
        print(f"sender's counters: {post.get_class_counters('position')}")
    assert uids, "no event arrived"
    alert_count, track_count = uids.count("alert"), len(set(uids) - {"alert"})
    return [f"{alert_count} of {BURST_COUNT} alerts arrived"] * (alert_count < BURST_COUNT) + [
        f"{TRACK_COUNT - track_count} of {TRACK_COUNT} tracks never arrived in {BURST_COUNT} bursts"
    ] * (track_count < TRACK_COUNT)


run_test(check_burst)
