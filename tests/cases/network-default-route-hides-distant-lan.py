#!/usr/bin/env python3
"""Group packets from a certified LAN must arrive when a post offers a wider prefix.

The chain is post-1, crew-1, ..., crew-4, with certificates and lossless links. The post is certified for 0.0.0.0/0, and
crew-4 for the prefix of its tablets. A tablet talks on a group, and crew-1 listens.
With --control the post has no prefix but its address.
"""

import socket
import time

from lib_certified_network import IS_CONTROL, VOICE_PORT, count_deliveries, drain_socket, run_case

GROUP, LAN_PREFIX, TABLET_ADDRESS, TIMEOUT_S = "239.192.41.1", "192.168.7.0/24", "192.168.7.20", 40


def count_tablet_packets(talker, voice_socket):
    with talker.enter_namespace(), socket.socket(type=socket.SOCK_DGRAM) as tablet_socket:
        tablet_socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(talker.address))
        tablet_socket.bind((TABLET_ADDRESS, 0))
        for sequence in range(100):
            tablet_socket.sendto(b"voice %08d" % sequence, (GROUP, VOICE_PORT))
            time.sleep(0.02)
    time.sleep(0.5)
    return len(drain_socket(voice_socket))


def check_tablet_voice(network):
    post = network.add_node("post-1", "post", groups=[GROUP])
    listener, *_, talker = (network.add_node(f"crew-{index}", groups=[GROUP]) for index in range(1, 5))
    if not IS_CONTROL:
        post.sign_certificate("--address", "0.0.0.0/0")
    talker.sign_certificate("--address", LAN_PREFIX)
    network.start_emulator()
    talker.run_ip(f"address add {TABLET_ADDRESS}/32 dev lo")
    network.connect_chain(network.nodes)
    network.start_daemons()
    time.sleep(20)
    voice_socket = listener.open_socket(VOICE_PORT, GROUP)
    if count_deliveries(talker, voice_socket, GROUP) < 45:
        raise RuntimeError(f"the voice from the address of {talker.name} does not arrive")
    start_time = time.monotonic()
    while time.monotonic() - start_time < TIMEOUT_S:
        if (delivered_count := count_tablet_packets(talker, voice_socket)) >= 90:
            return []
    print("the listener's alerts:", [alert["message"] for alert in listener.get_status()["alerts"]])
    return [f"after {TIMEOUT_S} s of speech, {listener.name} receives {delivered_count} of 100 packets of the tablet"]


run_case(check_tablet_voice)
