#!/usr/bin/env python3
"""Group video must cross the drone's uplink once when a member post exists and shares no mesh with the drone.

Each node has a modem of its own, and a router joins them. The modem's interface has a /24 subnet. With --metered it is
a metered point-to-point interface, and with --control an unmetered one.
"""

import sys
import time

from lib_lab_clients import IS_CONTROL, Camera, Network, measure_streams, require, run_test

GROUP = "239.5.0.1"
ROLES = {"post-1": "post", "drone-1": "drone", "crew-1": "crew", "crew-2": "crew", "crew-3": "crew"}
IS_METERED = "--metered" in sys.argv and not IS_CONTROL


def read_byte_counts(network):
    status = network.get_status("drone-1")
    return sum(status["links"][0]["sent_bytes"].values()), status["classes"]["video"]["offered_bytes"]


def test_uplink_copies(stack):
    network = Network(stack)
    network.add_host("router", {f"w{index}": f"172.20.{index}.1/24" for index in range(len(ROLES))})
    network.run_lab("exec", "router", "sysctl", "-w", "net.ipv4.ip_forward=1")
    for index, (node, role) in enumerate(ROLES.items()):
        interface, address, gateway = f"w{index}", f"172.20.{index}.2", f"172.20.{index}.1"
        link_keys = "" if role == "post" else 'posts = ["172.20.0.2"]\n'
        link_keys += "metered = true" if IS_METERED and role == "drone" else ""
        network.add_node(node, {interface: f"{address}/24"}, role=role, groups=[GROUP], tables=link_keys)
        if IS_CONTROL or IS_METERED:
            network.run_ip(node, f"address flush {interface}", f"address add {address} peer {gateway} dev {interface}")
        network.run_ip(node, f"route add default via {gateway}")
    network.start_daemons(*ROLES)
    receivers = [network.open_receiver(node, 5600, GROUP) for node in ROLES if node != "drone-1"]
    time.sleep(4)
    camera = Camera(stack, network.open_socket("drone-1"), (GROUP, 5600), rate_kbit=1000)
    time.sleep(6)
    start_counts = read_byte_counts(network)
    packet_counts = measure_streams([(camera, receiver) for receiver in receivers], 8)
    sent_bytes, offered_bytes = (
        end - start for start, end in zip(start_counts, read_byte_counts(network), strict=False)
    )
    require(all(received > 0.9 * sent for received, sent in packet_counts), f"the members received {packet_counts}")
    ratio = sent_bytes / offered_bytes
    print(f"the uplink carried {sent_bytes} bytes for {offered_bytes} bytes of video: {ratio:.2f} times")
    return [f"the video crossed the uplink {ratio:.2f} times for four members"] if ratio > 1.6 else []


run_test(test_uplink_copies)
