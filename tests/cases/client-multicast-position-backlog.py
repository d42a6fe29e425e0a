#!/usr/bin/env python3
"""Promise: a newer position replaces a queued older one from the same source, and drops are counted.

Fault: multicast positions, the form that the TAK recipe uses, are never superseded. Of a burst of 30 reports of one uid
on a lossless 64 kbit/s radio, the oldest are delivered, the newest expires, and no counter shows a drop.
--control sends the same bursts by unicast.
"""

import time

from lib.harness import run_test
from lib_clients import (
    IS_CONTROL,
    RADIO,
    TAK_GROUP,
    TAK_PORT,
    Lab,
    Recorder,
    build_event,
    build_pair_scenario,
    parse_event,
)

ROUND_COUNT, BURST_SIZE = 4, 30


def check_newest_position():
    with Lab(build_pair_scenario(RADIO)) as lab:
        drone, post = lab.get_pair(groups=[TAK_GROUP])
        recorder, sender = Recorder(post.open_socket(TAK_PORT, TAK_GROUP)), drone.open_socket()
        newest_sequences = []
        for _ in range(ROUND_COUNT):
            for index in range(BURST_SIZE):
                sender.sendto(build_event("drone-1", index, 500), (post.address if IS_CONTROL else TAK_GROUP, TAK_PORT))
            time.sleep(3)
            newest_sequences.append(
                max((parse_event(payload)[1] for payload in recorder.take_payloads()), default=None)
            )
        print(f"newest sequence of each burst: {newest_sequences}; sender: {drone.get_class_counters('position')}")
        missing_count = ROUND_COUNT - newest_sequences.count(BURST_SIZE - 1)
        return [f"the newest position of {missing_count} of {ROUND_COUNT} bursts did not arrive"] * (missing_count > 0)


run_test(check_newest_position)
