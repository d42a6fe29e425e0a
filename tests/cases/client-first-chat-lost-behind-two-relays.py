#!/usr/bin/env python3
"""A single TAK chat message must reach a certified peer three lossless hops away.

The two nodes have had no contact. With --control the sender has pinged the peer before.
"""

import time

from lib_lab_clients import IS_CONTROL, Network, format_cot_event, run_test

PORT = 4242


def test_first_chat(stack):
    network = Network(stack)
    network.add_node("engine-1", {"m1": "172.16.1.1/24"})
    network.add_node("engine-2", {"m1": "172.16.1.2/24", "m2": "172.16.2.2/24"})
    network.add_node("post-1", {"m2": "172.16.2.3/24", "m3": "172.16.3.3/24"}, role="post")
    network.add_node("engine-3", {"m3": "172.16.3.4/24"})
    network.start_daemons(*network.nodes)
    receiver = network.open_receiver("engine-3", PORT)
    udp_socket, address = network.open_socket("engine-1"), network.get_address("engine-3")
    time.sleep(10)
    if IS_CONTROL:
        network.run_lab("exec", "engine-1", "ping", "-c", 3, "-w", 15, address)
    udp_socket.sendto(format_cot_event("chat-1", "b-t-f"), (address, PORT))
    time.sleep(12)
    contacts = {peer["name"]: peer["contact"] for peer in network.get_status("engine-1")["peers"]}
    print(f"received {len(receiver.records)}; contacts: {contacts}; drops: {network.get_drops('engine-1', 'position')}")
    return [] if len(receiver.records) == 1 else [f"engine-3 received {len(receiver.records)} of 1 chat messages"]


run_test(test_first_chat)
