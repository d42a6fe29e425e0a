#!/usr/bin/env python3
"""A command or any other packet to a group must be delivered at most once.

A post sends commands and `default` packets at 50 Hz to a group with two members. One member is renamed: it gets a
new certificate and reloads. With --standby nothing is reloaded: the post has `shards = 2`, and a second node that
is certified for each member's LAN prefix starts. With --control the member reloads with a new certificate for its
old name.
"""

import collections
import sys
import threading
import time

from lib_certified_network import COMMAND_PORT, DEFAULT_PORT, IS_CONTROL, drain_socket, run_case

GROUP, USES_STANDBY = "239.192.41.1", "--standby" in sys.argv and not IS_CONTROL
PORTS = {"command": COMMAND_PORT, "default": DEFAULT_PORT}


def send_packets(sender_socket, stop_event):
    sequence = 0
    while not stop_event.wait(0.02):
        sequence += 1
        for port in PORTS.values():
            sender_socket.sendto(b"%08d" % sequence, (GROUP, port))


def check_duplicates(network):
    post = network.add_node("post-1", "post", groups=[GROUP], shards=2 if USES_STANDBY else 1)
    members = [network.add_node(f"engine-{index}", groups=[GROUP]) for index in range(2)]
    standbys = [network.add_node(f"standby-{index}") for index in range(2 * USES_STANDBY)]
    for index, pair in enumerate(zip(members, standbys, strict=False)):
        for node in pair:
            node.sign_certificate("--address", f"192.168.{index}.0/24")
    network.start_emulator()
    network.connect_all(network.nodes)
    network.start_daemons([post, *members])
    post.wait_for_contact(*members)
    receivers = {(member, name): member.open_socket(port, GROUP) for member in members for name, port in PORTS.items()}
    stop_event = threading.Event()
    sender_thread = threading.Thread(target=send_packets, args=(post.open_socket(), stop_event))
    sender_thread.start()
    try:
        time.sleep(5)
        if USES_STANDBY:
            network.start_daemons(standbys)
        else:
            members[0].name = members[0].name if IS_CONTROL else "engine-7"
            members[0].sign_certificate()
            members[0].reload_daemon()
        time.sleep(8)
    finally:
        stop_event.set()
        sender_thread.join()
    violations = []
    for (member, class_name), receiver_socket in receivers.items():
        counts = collections.Counter(drain_socket(receiver_socket))
        if len(counts) < 400:
            raise RuntimeError(f"{member.name} received only {len(counts)} {class_name} packets")
        if duplicate_count := sum(count > 1 for count in counts.values()):
            violations.append(f"{member.name} received {duplicate_count} {class_name} packets twice")
    return violations


run_case(check_duplicates)
