#!/usr/bin/env python3
"""A tablet's group packet must be delivered once when two nodes set `lan` on its Ethernet.

Two posts are certified for one LAN. The chain crew-1, ..., crew-6 starts at both, and its links are lossless. A
tablet on the LAN talks on a group, and the crews listen. With --control only the first post is certified for the
LAN and sets `lan`.
"""

import collections
import socket
import time

from lib_certified_network import IS_CONTROL, VOICE_PORT, drain_socket, run_case

GROUP, LAN_PREFIX, PACKET_COUNT = "239.192.41.1", "192.168.7.0/24", 500


def check_duplicates(network):
    posts = [network.add_node(f"post-{index}", "post", groups=[GROUP]) for index in (1, 2)]
    crews = [network.add_node(f"crew-{index}", groups=[GROUP]) for index in range(1, 7)]
    tablet = network.add_node("tablet", media=())
    network.start_emulator()
    tablet.run_ip(
        "link add switch up type bridge mcast_snooping 0",
        "address add 192.168.7.20/24 dev switch",
        "route add 224.0.0.0/4 dev switch",
    )
    for post in posts:
        tablet.run_ip(
            f"link add port{post.index} type veth peer name eth0 netns {post.namespace}",
            f"link set port{post.index} master switch up",
        )
        post.run_ip(f"address add 192.168.7.{post.index}/24 dev eth0", "link set eth0 up")
    for post in posts[: 1 if IS_CONTROL else 2]:
        post.sign_certificate("--address", LAN_PREFIX)
        post.node_keys["lan"] = "eth0"
    network.connect_all([*posts, crews[0]])
    network.connect_chain(crews)
    network.start_daemons(posts + crews)
    time.sleep(25)
    voice_sockets, tablet_socket = [crew.open_socket(VOICE_PORT, GROUP) for crew in crews], tablet.open_socket()
    tablet_socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_TTL, 8)
    for sequence in range(PACKET_COUNT):
        tablet_socket.sendto(b"voice %08d" % sequence, (GROUP, VOICE_PORT))
        time.sleep(0.02)
    time.sleep(0.5)
    violations = []
    for crew, voice_socket in zip(crews, voice_sockets, strict=False):
        counts = collections.Counter(drain_socket(voice_socket))
        duplicate_count = sum(count > 1 for count in counts.values())
        known_posts = [post.name for post in posts if crew.find_peer(post.name)]
        print(
            f"{crew.name} knows {known_posts}, and received {len(counts)} of {PACKET_COUNT} packets, "
            f"{duplicate_count} of them twice"
        )
        if crew is crews[0] and len(counts) < 0.9 * PACKET_COUNT:
            raise RuntimeError(f"the tablet's voice does not reach {crew.name}")
        if duplicate_count or len(counts) < 0.9 * PACKET_COUNT:
            violations.append(
                f"{crew.name} received {len(counts)} of {PACKET_COUNT} packets, and {duplicate_count} twice"
            )
    return violations


run_case(check_duplicates)
