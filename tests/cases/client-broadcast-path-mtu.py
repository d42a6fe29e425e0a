#!/usr/bin/env python3
"""Promise: a path on which large packets vanish splits them, and members that do not hear a broadcast
get unicast copies.

Fault: broadcast frames are sized by the interface's MTU and ignore the path MTU that the daemon has measured. Beacons
still arrive, so the member never asks for unicast. With a path MTU of 1,280, no 1,300-byte multicast chat message
arrives, although status shows the measured MTU and a lossless LTE link is up. --control has a path MTU of 1,500.
"""

import time

from lib.harness import run_test
from lib_clients import (
    BROADCAST_MESH,
    IS_CONTROL,
    LTE,
    Lab,
    Recorder,
    build_event,
    build_pair_scenario,
    iterate_at_rate,
)

MESSAGE_COUNT, MESSAGE_SIZE = 20, 1300


def check_large_messages():
    mesh = BROADCAST_MESH.replace("true", f"true, path_mtu = {1500 if IS_CONTROL else 1280}")
    with Lab(build_pair_scenario(mesh, LTE)) as lab:
        drone, post = lab.get_pair(groups=["224.10.10.1"])
        recorder, sender = Recorder(post.open_socket(17012, "224.10.10.1")), drone.open_socket()
        counts = {}
        # The unicast messages come first, so that the daemon has measured the path MTU.
        for address in (post.address, "224.10.10.1"):
            for index in iterate_at_rate(2, MESSAGE_COUNT / 2):
                sender.sendto(build_event(f"chat-{index}", index, MESSAGE_SIZE, "b-t-f", "<__chat/>"), (address, 17012))
            time.sleep(1)
            counts[address] = len(recorder.take_payloads())
        path_mtus = {path["link"]: path["mtu"] for path in drone.get_status()["peers"][0]["paths"]}
        print(
            f"received of {MESSAGE_COUNT}: {counts}; path MTUs: {path_mtus}; "
            f"sender: {drone.get_class_counters('position')}"
        )
        assert counts[post.address] >= MESSAGE_COUNT - 2, "unicast does not work"
        received_count = counts["224.10.10.1"]
        return [f"expected {MESSAGE_COUNT} multicast messages, got {received_count}"] * (
            received_count < MESSAGE_COUNT - 2
        )


run_test(check_large_messages)
