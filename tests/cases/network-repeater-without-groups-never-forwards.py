#!/usr/bin/env python3
"""A node that is no member must forward group voice between two meshes.

Two divisions of 36 certified nodes with default settings are in range only of a repeater, which lists no group and
starts 25 s after them. One node of each division talks. With --control the repeater lists an unrelated group.
"""

import time

from lib_certified_network import IS_CONTROL, VOICE_PORT, count_deliveries, run_case

GROUP, UNRELATED_GROUP, DIVISION_SIZE, TIMEOUT_S = "239.192.41.1", "239.192.99.9", 36, 60


def check_repeater(network):
    north, south = (
        [network.add_node(f"{name}-{index}", groups=[GROUP]) for index in range(DIVISION_SIZE)]
        for name in ("north", "south")
    )
    repeater = network.add_node("repeater", **({"groups": [UNRELATED_GROUP]} if IS_CONTROL else {}))
    network.start_emulator()
    network.connect_all(north + [repeater])
    network.connect_all(south + [repeater])
    network.start_daemons(north + south)
    time.sleep(25)
    north_socket, south_socket = (division[1].open_socket(VOICE_PORT, GROUP) for division in (north, south))
    if min(count_deliveries(north[0], north_socket, GROUP), count_deliveries(south[0], south_socket, GROUP)) < 45:
        raise RuntimeError("voice does not arrive within a division")
    repeater.start_daemon()
    start_time = time.monotonic()
    while time.monotonic() - start_time < TIMEOUT_S:
        counts = count_deliveries(north[0], south_socket, GROUP), count_deliveries(south[0], north_socket, GROUP)
        if min(counts) >= 45:
            print(f"voice crosses in both directions after {time.monotonic() - start_time:.0f} s")
            return []
    connection_count = sum(peer["connected"] for peer in repeater.get_status()["peers"])
    return [
        f"after {TIMEOUT_S} s the repeater has {connection_count} connections, and {counts} of 50 "
        "voice packets cross it"
    ]


run_case(check_repeater)
