#!/usr/bin/env python3
"""Group voice must cross non-members without a session between the members, with or without a post.

The chain is first, crew-1, ..., crew-5, with certificates and lossless links. All nodes list one group, and only
the two ends list a second one. crew-5 talks on the second group for 24 s. The first node has the role `post`. With
--control its role is `crew`.
"""

import time

from lib_certified_network import IS_CONTROL, VOICE_PORT, count_deliveries, run_case

COMMON_GROUP, END_GROUP = "239.192.41.1", "239.192.41.2"


def check_distant_talker(network):
    listener = network.add_node("first", "crew" if IS_CONTROL else "post", groups=[COMMON_GROUP, END_GROUP])
    for index in range(1, 5):
        network.add_node(f"crew-{index}", groups=[COMMON_GROUP])
    talker = network.add_node("crew-5", groups=[COMMON_GROUP, END_GROUP])
    network.start_emulator()
    network.connect_chain(network.nodes)
    network.start_daemons()
    time.sleep(20)
    voice_socket = listener.open_socket(VOICE_PORT, COMMON_GROUP, END_GROUP)
    if count_deliveries(talker, voice_socket, COMMON_GROUP) < 45:
        raise RuntimeError(f"the trees do not carry {COMMON_GROUP}")
    counts = [count_deliveries(talker, voice_socket, END_GROUP, 200) for _ in range(6)]
    print(f"{listener.name} received {counts} of 200 voice packets in each period of 4 s")
    return [f"after 20 s of speech, {listener.name} receives {counts[-1]} of 200 packets"] if counts[-1] < 180 else []


run_case(check_distant_talker)
