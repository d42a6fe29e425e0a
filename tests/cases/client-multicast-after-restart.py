#!/usr/bin/env python3
"""Promise: a program that joined a group as usual receives fresh packets after its daemon restarts.

Fault: the restart replaces kestrel0, and the kernel discards the program's membership. The program gets no error and
no packet until it is restarted too. --control does not restart the daemon.
"""

import time

from lib.harness import run_test
from lib_clients import (
    IS_CONTROL,
    MESH,
    TAK_GROUP,
    TAK_PORT,
    Lab,
    Recorder,
    build_event,
    build_pair_scenario,
    iterate_at_rate,
)


def check_membership():
    with Lab(build_pair_scenario(MESH)) as lab:
        drone, post = lab.get_pair(groups=[TAK_GROUP])
        recorder, sender = Recorder(post.open_socket(TAK_PORT, TAK_GROUP)), drone.open_socket()

        def count_deliveries():
            for index in iterate_at_rate(10, 3):
                sender.sendto(build_event("drone-1", index, 300), (TAK_GROUP, TAK_PORT))
            time.sleep(1)
            return len(recorder.take_payloads())

        assert count_deliveries() == 30, "multicast does not work before the restart"
        if not IS_CONTROL:
            post.restart_daemon()
        time.sleep(6)
        received_count = count_deliveries()
        print(f"received {received_count} of 30; receiver's daemon: {post.get_class_counters('position')}")
        return [f"expected 30 positions from 6 s after the restart, got {received_count}"] * (received_count < 30)


run_test(check_membership)
