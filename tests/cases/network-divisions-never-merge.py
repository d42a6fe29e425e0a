#!/usr/bin/env python3
"""Two meshes that come into range of each other must share their groups.

Two divisions of 12 certified nodes with `idle_peers = 8` start apart. After 20 s every node is in range of every other.
One node of each division then talks on the common group. With --control, `idle_peers` is 64.
"""

import time

from lib_certified_network import IS_CONTROL, VOICE_PORT, count_deliveries, run_case

GROUP, DIVISION_SIZE, TIMEOUT_S = "239.192.41.1", 12, 60


def check_merge(network):
    keys = {"groups": [GROUP], "idle_peers": 64 if IS_CONTROL else 8}
    north, south = (
        [network.add_node(f"{name}-{index}", **keys) for index in range(DIVISION_SIZE)] for name in ("north", "south")
    )
    network.start_emulator()
    network.connect_all(north)
    network.connect_all(south)
    network.start_daemons()
    time.sleep(20)
    north_socket, south_socket = (division[1].open_socket(VOICE_PORT, GROUP) for division in (north, south))
    if min(count_deliveries(north[0], north_socket, GROUP), count_deliveries(south[0], south_socket, GROUP)) < 45:
        raise RuntimeError("voice does not arrive within a division")
    network.connect_all(north + south)
    start_time = time.monotonic()
    while time.monotonic() - start_time < TIMEOUT_S:
        counts = count_deliveries(north[0], south_socket, GROUP), count_deliveries(south[0], north_socket, GROUP)
        if min(counts) >= 45:
            print(f"voice crosses in both directions after {time.monotonic() - start_time:.0f} s")
            return []
    return [f"{TIMEOUT_S} s after the merge, {counts} of 50 voice packets reach the other division"]


run_case(check_merge)
