#!/usr/bin/env python3
"""docs/classification.md, TAK: alerts "are resent until max_deadline_ms" (2 s). docs/field-network.md: the promises
apply to multicast traffic too.

The only link, a lossless mesh, is cut for 0.6 s, four times. At the start of each cut, an emergency alert is sent to
the TAK group. Each must arrive. With --control the alerts are sent to the peer's address instead. With --lte the link
has no broadcasts.
"""

import sys
import time

from lib.harness import run_test
from lib_clients import (
    BROADCAST_MESH,
    IS_CONTROL,
    LTE,
    TAK_GROUP,
    TAK_PORT,
    Lab,
    Recorder,
    build_event,
    build_pair_scenario,
    parse_event,
)

ALERT_COUNT, FADE_S = 4, 0.6


def check_alerts():
    medium_name, medium = ("lte", LTE) if "--lte" in sys.argv else ("mesh", BROADCAST_MESH)
    with Lab(build_pair_scenario(medium)) as lab:
        drone, post = lab.get_pair(settle_s=5, groups=[TAK_GROUP])
        recorder, client = Recorder(post.open_socket(TAK_PORT, group=TAK_GROUP)), drone.open_socket()
        destination = (post.address if IS_CONTROL else TAK_GROUP, TAK_PORT)
        client.sendto(build_event("drone-1", 0, 400), destination)
        time.sleep(1)
        assert recorder.take_payloads(), "the track before the first cut did not arrive"
        for sequence in range(ALERT_COUNT):
            lab.run_lab("cut", medium_name)
            client.sendto(build_event("drone-1-9-1-1", sequence, 400, "b-a-o-tbl"), destination)
            time.sleep(FADE_S)
            lab.run_lab("restore", medium_name)
            time.sleep(4)
        sequences = [parse_event(payload)[1] for payload in recorder.take_payloads()]
        print(f"alerts received: {sequences}; sender's counters: {drone.get_class_counters('position')}")
        return [f"expected {ALERT_COUNT} alerts, got {len(sequences)}"] * (len(sequences) != ALERT_COUNT)


run_test(check_alerts)
