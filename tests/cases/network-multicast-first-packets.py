#!/usr/bin/env python3
"""Promise: each broadcast repeats the recent packets, so that losses are repaired.

Fault: a member starts a new stream at the first sequence number that it hears, and discards the repeats of earlier
ones. A stream is new for each source port and after 20 s of silence. At 20% loss, about 20% of 1,600-byte datagrams
(two IP fragments) from new sockets are lost, uncounted. With --control, all datagrams come from one socket.
"""

import socket
import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

GROUP = "239.2.3.1"
DATAGRAM_COUNT = 150


def test_first_packets_of_stream():
    with NetworkFleet(["sender", "member"]) as fleet:
        sender, member = fleet.nodes.values()
        fleet.add_all_peerings()
        fleet.set_link("mesh", sender, member, loss=0.2)
        sender.groups = member.groups = [GROUP]
        fleet.start_daemons()
        sender.wait_for_peer(member)
        time.sleep(6)
        probe = Probe("position", sender, [member], GROUP, 1600)
        for _ in range(DATAGRAM_COUNT):
            if not IS_CONTROL:
                with sender.enter_namespace():
                    probe.send_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            probe.send_datagram()
            time.sleep(0.15)
        time.sleep(1)
        summary = probe.summarize_period()
        print(summary, member.get_peer_status(sender)["classes"]["position"])
    return (
        []
        if summary["delivered_count"] >= 0.95 * DATAGRAM_COUNT
        else [f"{summary['delivered_count']} of {DATAGRAM_COUNT} datagrams arrived at 20% link loss"]
    )


run_test(test_first_packets_of_stream)
