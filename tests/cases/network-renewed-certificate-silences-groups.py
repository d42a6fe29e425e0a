#!/usr/bin/env python3
"""Group packets from the prefixes of a node's newest certificate must reach every member.

The chain is crew-0, crew-1, crew-2, with certificates and lossless links. crew-2 gets a new certificate that adds
the prefix of its tablets, and reloads. A tablet then talks on the group. With --control the first certificate has
the prefix.
"""

import socket
import time

from lib_certified_network import IS_CONTROL, VOICE_PORT, drain_socket, run_case
from lib_member import wait_until

GROUP, LAN_PREFIX, TABLET_ADDRESS, TIMEOUT_S = "239.192.41.1", "192.168.7.0/24", "192.168.7.20", 60


def count_tablet_packets(talker, voice_sockets):
    with talker.enter_namespace(), socket.socket(type=socket.SOCK_DGRAM) as tablet_socket:
        tablet_socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(talker.address))
        tablet_socket.bind((TABLET_ADDRESS, 0))
        for sequence in range(100):
            tablet_socket.sendto(b"voice %08d" % sequence, (GROUP, VOICE_PORT))
            time.sleep(0.02)
    time.sleep(0.5)
    return [len(drain_socket(voice_socket)) for voice_socket in voice_sockets]


def check_renewal(network):
    far, near, talker = (network.add_node(f"crew-{index}", groups=[GROUP]) for index in range(3))
    if IS_CONTROL:
        talker.sign_certificate("--address", LAN_PREFIX)
    network.start_emulator()
    talker.run_ip(f"address add {TABLET_ADDRESS}/32 dev lo")
    network.connect_chain(network.nodes)
    network.start_daemons()
    wait_until(lambda: far.find_peer(talker.name), f"{far.name} learning the first certificate of {talker.name}", 40)
    time.sleep(5)
    talker.sign_certificate("--address", LAN_PREFIX)
    talker.reload_daemon()
    voice_sockets = [node.open_socket(VOICE_PORT, GROUP) for node in (near, far)]
    start_time = time.monotonic()
    while time.monotonic() - start_time < TIMEOUT_S:
        near_count, far_count = count_tablet_packets(talker, voice_sockets)
        if min(near_count, far_count) >= 90:
            return []
    if near_count < 90:
        raise RuntimeError(f"the neighbor {near.name} receives only {near_count} of 100 packets")
    return [
        f"{TIMEOUT_S} s after the renewal, {near.name} receives {near_count} of 100 packets, and {far.name} {far_count}"
    ]


run_case(check_renewal)
