#!/usr/bin/env python3
"""On a fast route with little loss, 99.9% of commands and 99% of voice must arrive.

A post and seven crews share an idle mesh with 2 ms of delay. A drone hears only one crew, with 2% of loss. The post
sends it commands at 10 Hz, or with --voice, voice at 50 Hz. With --control, the drone hears only the post, with the
same loss.
"""

import sys
import time

from lib_certified_network import COMMAND_PORT, IS_CONTROL, VOICE_PORT, drain_socket, run_case

GROUP, LOSS, TICK_S = "239.2.3.1", 0.02, 0.01
# For each class: the port, the interval in ticks, and the highest missing ratio, with a margin for the sample size.
FLOWS = {"voice": (VOICE_PORT, 2, 0.01)} if "--voice" in sys.argv else {"command": (COMMAND_PORT, 10, 0.008)}


def check_route(network):
    post = network.add_node("post-1", "post", groups=[GROUP])
    drone = network.add_node("drone-1", "drone", groups=[GROUP])
    crews = [network.add_node(f"crew-{index}", groups=[GROUP]) for index in range(7)]
    network.start_emulator()
    network.connect_all([post, *crews])
    network.set_link(drone, post if IS_CONTROL else crews[0], loss=LOSS)
    network.start_daemons()
    post.wait_for_contact(drone)
    sender_socket = post.open_socket()
    receiver_sockets = {name: drone.open_socket(port) for name, (port, _, _) in FLOWS.items()}

    def send_packets(phase, tick_count):
        start_time = time.monotonic()
        for tick in range(tick_count):
            for port, interval, _ in FLOWS.values():
                if tick % interval == 0:
                    sender_socket.sendto(bytes([phase]) + b"%022d" % tick, (drone.address, port))
            time.sleep(max(0, start_time + (tick + 1) * TICK_S - time.monotonic()))

    tick_count, violations = 7000, []
    send_packets(0, 1200)
    send_packets(1, tick_count)
    send_packets(2, 50)
    for name, (_, interval, max_missing_ratio) in FLOWS.items():
        sent_count = tick_count // interval
        missing_count = sent_count - sum(payload[0] == 1 for payload in drain_socket(receiver_sockets[name]))
        summary = f"{missing_count} of {sent_count} {name} packets are missing"
        print(summary)
        violations += [summary] * (missing_count > max_missing_ratio * sent_count)
    return violations


run_case(check_route)
