#!/usr/bin/env python3
"""A node may list up to 100 groups of either address family.

Three neighbors list one IPv4 group and 99 IPv6 groups with random group identifiers, and one talks on the IPv4 group.
With --control the IPv6 groups have consecutive identifiers.
"""

import random
import time

from lib_certified_network import IS_CONTROL, VOICE_PORT, count_deliveries, run_case

GROUP, IPV6_GROUP_COUNT, TIMEOUT_S = "239.192.41.1", 99, 30


def list_ipv6_groups():
    if IS_CONTROL:
        return [f"ff15::{index + 1:x}" for index in range(IPV6_GROUP_COUNT)]
    generator = random.Random(1)
    return ["ff15:" + ":".join(f"{generator.randrange(1, 65536):x}" for _ in range(7)) for _ in range(IPV6_GROUP_COUNT)]


def check_voice(network):
    talker, listener, _ = nodes = [
        network.add_node(f"crew-{index}", groups=[GROUP, *list_ipv6_groups()]) for index in range(3)
    ]
    for node in nodes:
        node.node_keys["address"] = [f"{node.address}/16", f"fd99::{node.index}/64"]
        node.sign_certificate("--address", f"fd99::{node.index}/64")
    network.start_emulator()
    network.connect_all(nodes)
    network.start_daemons()
    talker.wait_for_contact(listener)
    voice_socket = listener.open_socket(VOICE_PORT, GROUP)
    start_time = time.monotonic()
    while time.monotonic() - start_time < TIMEOUT_S:
        if (delivered_count := count_deliveries(talker, voice_socket, GROUP)) >= 45:
            return []
    print("the talker's alerts:", [alert["message"] for alert in talker.get_status()["alerts"]])
    return [f"after {TIMEOUT_S} s a connected neighbor receives {delivered_count} of 50 voice packets"]


run_case(check_voice)
