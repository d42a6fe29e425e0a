#!/usr/bin/env python3
"""docs/classification.md, TAK: alerts and chat are "resent until max_deadline_ms" (2 s). docs/field-network.md: "A
packet for a peer connects it at once", and packets wait for the handshake.

Four vehicles reach only the post, over lossless metered LTE with a delay of 90 ms. After 15 s, one sends a single
chat message to each of the other three. All must arrive. With --control the links are not metered.
"""

import socket
import time

from lib.harness import run_test
from lib_clients import TAK_PORT, Recorder, build_event
from lib_network import IS_CONTROL, NetworkFleet


def open_socket(node, port=0):
    with node.enter_namespace():
        result = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    result.bind(("", port))
    return result


def test_first_chat():
    with NetworkFleet(["post", *(f"engine-{index}" for index in range(1, 5))], media=["lte"]) as fleet:
        post, sender, *receivers = fleet.nodes.values()
        fleet.add_all_peerings()
        for vehicle in (sender, *receivers):
            vehicle.link_options["lte"] = {"metered": not IS_CONTROL}
            fleet.set_link("lte", post, vehicle, delay_ms=90, rate_kbit=5000)
        fleet.start_daemons()
        for vehicle in (sender, *receivers):
            vehicle.wait_for_peer(post)
        time.sleep(15)
        client, violations = open_socket(sender), []
        for receiver in receivers:
            recorder, send_time = Recorder(open_socket(receiver, TAK_PORT)), time.monotonic()
            client.sendto(build_event("chat", 0, 700, "b-t-f"), (receiver.address, TAK_PORT))
            connection_s = None
            while time.monotonic() - send_time < 4:
                if connection_s is None and sender.get_peer_status(receiver)["connected"]:
                    connection_s = round(time.monotonic() - send_time, 2)
                time.sleep(0.05)
            summary = (
                f"{receiver.name}: connected after {connection_s} s, and got {len(recorder.arrivals)} of 1 messages"
            )
            print(summary)
            violations += [summary] * (len(recorder.arrivals) != 1)
        print(f"position counters: {sender.request_json('GET', '/v1/status')[1]['classes']['position']}")
    return violations


run_test(test_first_chat)
