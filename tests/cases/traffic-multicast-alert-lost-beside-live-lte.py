#!/usr/bin/env python3
"""docs/classification.md, TAK: alerts "are resent until max_deadline_ms". docs/field-network.md: the promises apply to
multicast traffic too.

Two nodes have a mesh with broadcasts and LTE, both lossless. The mesh is cut, and LTE stays up. One emergency alert is
then sent to the TAK group, 0.5 s after the cut. This is repeated three times, and each alert must arrive. With
--control the alerts are sent to the peer's address instead.
"""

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

ALERT_COUNT = 3


def check_alerts():
    with Lab(build_pair_scenario(BROADCAST_MESH, LTE)) as lab:
        drone, post = lab.get_pair(settle_s=5, groups=[TAK_GROUP])
        recorder, client = Recorder(post.open_socket(TAK_PORT, group=TAK_GROUP)), drone.open_socket()
        destination = (post.address if IS_CONTROL else TAK_GROUP, TAK_PORT)
        client.sendto(build_event("drone-1", 0, 400), destination)
        time.sleep(1)
        assert recorder.take_payloads(), "the track before the first cut did not arrive"
        for sequence in range(ALERT_COUNT):
            lab.run_lab("cut", "mesh")
            time.sleep(0.5)
            client.sendto(build_event("drone-1-9-1-1", sequence, 400, "b-a-o-tbl"), destination)
            time.sleep(3)
            lab.run_lab("restore", "mesh")
            time.sleep(12)
        sequences = [parse_event(payload)[1] for payload in recorder.take_payloads()]
        print(f"alerts received: {sequences}; sender's counters: {drone.get_class_counters('position')}")
        return [f"expected {ALERT_COUNT} alerts, got {len(sequences)}"] * (len(sequences) != ALERT_COUNT)


run_test(check_alerts)
