#!/usr/bin/env python3
"""Promise: when capacity is short, the daemon decides which traffic gets through.

Fault: the position class sends its oldest packet even if it can no longer arrive in time. Once the backlog reaches
the 500 ms deadline, the link stays full and no position at all is delivered. Every event here has its own uid, so
nothing is superseded. The links are lossless: a 64 kbit/s radio with 72 kbit/s of events, and 300 kbit/s LTE with
400 kbit/s. --control offers a third of those rates.
"""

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
)

EVENT_SIZE, DURATION_S, MEASURED_S = 600, 20, 10


def measure_goodput(medium, offered_kbit):
    """Returns the kbit/s delivered in the last MEASURED_S."""
    with Lab(build_pair_scenario(medium)) as lab:
        drone, post = lab.get_pair()
        recorder, sender = Recorder(drone.open_socket(TAK_PORT)), post.open_socket()
        for index in iterate_at_rate(offered_kbit * 125 / EVENT_SIZE, DURATION_S):
            sender.sendto(build_event(f"track-{index}", index, EVENT_SIZE), (drone.address, TAK_PORT))
        start_time = time.monotonic() - MEASURED_S
        print(f"sender: {post.get_class_counters('position')}; receiver: {drone.get_class_counters('position')}")
        return (
            sum(len(payload) for arrival_time, payload in recorder.arrivals if arrival_time > start_time)
            / 125
            / MEASURED_S
        )


def check_goodput():
    violations = []
    for medium, link_kbit, offered_kbit in ((RADIO, 64, 72), (LTE.replace("20000", "300"), 300, 400)):
        goodput_kbit = measure_goodput(medium, offered_kbit / (3 if IS_CONTROL else 1))
        print(f"link_kbit={link_kbit} goodput_kbit={goodput_kbit:.1f}")
        if goodput_kbit < link_kbit / 4:
            violations.append(f"expected at least {link_kbit / 4} of {link_kbit} kbit/s, got {goodput_kbit:.1f}")
    return violations


run_test(check_goodput)
