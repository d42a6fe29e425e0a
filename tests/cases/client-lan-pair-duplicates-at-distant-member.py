#!/usr/bin/env python3
"""A tablet's chat and voice must arrive once when two nodes serve its LAN.

The listener is three mesh hops from both gateways, so it has no certificate of either. With --control the LAN has one
gateway.
"""

import time
from collections import Counter

from lib_lab_clients import IS_CONTROL, build_lan_chain, format_cot_event, require, run_test

GROUP, CHAT_PORT, VOICE_PORT = "239.2.3.1", 6969, 38801
MESSAGE_COUNT = 40


def test_lan_pair(stack):
    network = build_lan_chain(stack, GROUP, gateway_count=1 if IS_CONTROL else 2)
    receivers = {
        (node, port): network.open_receiver(node, port, GROUP)
        for node in ("post-1", "engine-2")
        for port in (CHAT_PORT, VOICE_PORT)
    }
    (tablet_socket,), _ = network.open_sockets("tablet", 1, interface="lan")
    time.sleep(8)
    for index in range(MESSAGE_COUNT):
        tablet_socket.sendto(format_cot_event(f"chat-{index}", "b-t-f"), (GROUP, CHAT_PORT))
        tablet_socket.sendto(f"voice frame {index}".encode(), (GROUP, VOICE_PORT))
        time.sleep(0.1)
    time.sleep(2.5)
    violations = []
    for (node, port), receiver in receivers.items():
        counts = Counter(receiver.list_payloads())
        print(f"{node}, port {port}: {counts.total()} datagrams, {len(counts)} distinct")
        require(counts or node != "post-1", f"post-1 received nothing on port {port}")
        if counts.total() > len(counts) or len(counts) < 0.9 * MESSAGE_COUNT:
            violations.append(f"{node} received {counts.total()} datagrams on port {port}; {MESSAGE_COUNT} were sent")
    return violations


run_test(test_lan_pair)
