#!/usr/bin/env python3
"""Promise: a group packet reaches its members; only traffic above 1 Mbit/s is dropped.

Fault: on a `broadcast` link with `rate_kbit`, the frames of a burst beyond 20 ms of airtime are discarded, and each
repeat discards the same frames. On an idle lossless 1 Mbit/s mesh, every 2 s, 8 positions of 700 bytes are followed by
an emergency alert (25 kbit/s on average, 50 ms of airtime). The alert never arrives, and no drop is counted.
--control sets no `broadcast` on the link, so the same datagrams go as unicast copies.
"""

import json
import time

from lib.harness import run_test
from lib_clients import (
    IS_CONTROL,
    TAK_GROUP,
    TAK_PORT,
    Lab,
    Recorder,
    build_event,
    build_pair_scenario,
    iterate_at_rate,
    parse_event,
)

ROUND_COUNT, POSITION_COUNT = 5, 8
MEDIUM = (
    '{ name = "mesh", type = "shared", rate_kbit = 1000, configured_rate_kbit = 1000, delay_ms = 10, '
    f"broadcast = {json.dumps(not IS_CONTROL)} }}"
)


def check_bursts():
    with Lab(build_pair_scenario(MEDIUM)) as lab:
        drone, post = lab.get_pair(5, groups=[TAK_GROUP])
        recorder, sender = Recorder(post.open_socket(TAK_PORT, TAK_GROUP)), drone.open_socket()
        for round_index in iterate_at_rate(0.5, 2 * ROUND_COUNT):
            events = [build_event(f"track-{index}", round_index, 700) for index in range(POSITION_COUNT)]
            for event in events + [build_event("alert", round_index, 700, "b-a-o-tbl", "<emergency/>")]:
                sender.sendto(event, (TAK_GROUP, TAK_PORT))
        time.sleep(2)
        uids = [parse_event(payload)[0] for payload in recorder.take_payloads()]
        expected_count = ROUND_COUNT * (POSITION_COUNT + 1)
        print(
            f"received {len(uids)} of {expected_count} events, {uids.count('alert')} of {ROUND_COUNT} alerts; "
            f"sender: {drone.get_class_counters('position')}"
        )
        return [f"expected {expected_count} events, got {len(uids)}"] * (len(uids) < expected_count)


run_test(check_bursts)
