#!/usr/bin/env python3
"""Promise: copies and resends never exceed a path's rate, and the bond does not collapse.

Fault: if an acknowledgement cannot return in time, each position is sent 4 times even on a lossless path, and the
resends go before new packets. 600 kbit/s of positions, 30% of a lossless 2 Mbit/s satellite, then fill it with copies,
and about 1% of them arrive. --control has a one-way delay of 50 ms instead of 300 ms.
"""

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

RATE_HZ, EVENT_SIZE, DURATION_S = 125, 600, 20


def check_delivery():
    with Lab(build_pair_scenario(SATELLITE.replace("300", "50") if IS_CONTROL else SATELLITE)) as lab:
        drone, post = lab.get_pair(5)
        recorder, sender = Recorder(drone.open_socket(TAK_PORT)), post.open_socket()
        for index in iterate_at_rate(RATE_HZ, DURATION_S):
            sender.sendto(build_event(f"track-{index % 250}", index, EVENT_SIZE), (drone.address, TAK_PORT))
        time.sleep(2)
        measured_count = RATE_HZ * DURATION_S // 2
        ratio = sum(parse_event(payload)[1] >= measured_count for payload in recorder.take_payloads()) / measured_count
        print(
            f"delivered in the second half: {ratio:.1%}; sent bytes: {post.get_status()['links'][0]['sent_bytes']}; "
            f"receiver: {drone.get_class_counters('position')}"
        )
        return [f"expected at least 90% of the positions, got {ratio:.1%}"] * (ratio < 0.9)


run_test(check_delivery)
