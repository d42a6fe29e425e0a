#!/usr/bin/env python3
"""Promises: a group packet is delivered once and in order, or its drop is counted.

Each second, one socket sends a track, a map marker and a chat message to the TAK group, back to back, over idle,
lossless LTE. Every event must arrive. --radio uses the radio. --control sends another marker in place of the chat
message.
"""

import sys
import time

from lib.harness import run_test
from lib_clients import (
    IS_CONTROL,
    LTE,
    RADIO,
    TAK_GROUP,
    TAK_PORT,
    Lab,
    Recorder,
    build_event,
    build_pair_scenario,
    iterate_at_rate,
    parse_event,
)

ROUND_COUNT = 20


def check_events():
    with Lab(build_pair_scenario(RADIO if "--radio" in sys.argv else LTE)) as lab:
        drone, post = lab.get_pair(settle_s=5, groups=[TAK_GROUP])
        recorder, client = Recorder(post.open_socket(TAK_PORT, TAK_GROUP)), drone.open_socket()
        types = {"track": "a-f-G", "marker": "b-m-p-s-m", "last": "b-m-p-s-m" if IS_CONTROL else "b-t-f"}
        for index in iterate_at_rate(1, ROUND_COUNT):
            for event in [build_event(uid, index, 500, event_type) for uid, event_type in types.items()]:
                client.sendto(event, (TAK_GROUP, TAK_PORT))
        time.sleep(2)
        uids = [parse_event(payload)[0] for payload in recorder.take_payloads()]
        print(
            {uid: uids.count(uid) for uid in types},
            f"of {ROUND_COUNT} each; sender",
            drone.get_class_counters("position"),
            "receiver",
            post.get_class_counters("position"),
        )
        return [f"expected {3 * ROUND_COUNT} events, got {len(uids)}"] * (len(uids) < 3 * ROUND_COUNT)


run_test(check_events)
