#!/usr/bin/env python3
"""Video that fits an idle, lossless link and its deadline must be delivered.

Nine nodes share a 20 Mbit/s mesh with 2 ms of delay. The post sends commands to a drone through one relay. Two crews
talk on a voice channel, and only their own links have 0 to 20 ms of jitter. Another crew sends 880 kbit/s of video to
its neighbor, the post, on a link without jitter. With --control, the talkers have no jitter.
With --one-talker, there are no commands and one talker, whose jitter is 0 to 100 ms.
"""

import os
import sys
import threading
import time

from lib_certified_network import COMMAND_PORT, IS_CONTROL, VIDEO_PORT, VOICE_PORT, drain_socket, run_case

HAS_ONE_TALKER = "--one-talker" in sys.argv
GROUP, RATE_KBIT, JITTER_MS = "239.2.3.1", 20_000, 100 if HAS_ONE_TALKER else 20
PACKET_RATE_HZ, PACKET_SIZE, MIN_DELIVERED_RATIO = 100, 1100, 0.85


def send_packets(node, destination, stop_event):
    with node.open_socket() as udp_socket:
        while not stop_event.wait(0.02):
            udp_socket.sendto(bytes(40), destination)


def check_video(network):
    post = network.add_node("post-1", "post", groups=[GROUP])
    drone = network.add_node("drone-1", "drone", groups=[GROUP])
    crews = [network.add_node(f"crew-{index}", groups=[GROUP]) for index in range(7)]
    sender, relay, talkers = crews[0], crews[1], crews[-1:] if HAS_ONE_TALKER else crews[-2:]
    network.start_emulator()
    network.connect_all([post, *crews], rate_kbit=RATE_KBIT)
    network.set_link(drone, relay, rate_kbit=RATE_KBIT)
    for talker in [] if IS_CONTROL else talkers:
        for node in {post, *crews} - {talker}:
            network.set_link(talker, node, rate_kbit=RATE_KBIT, jitter_ms=JITTER_MS)
    network.start_daemons()
    post.wait_for_contact(drone, sender)
    stop_event = threading.Event()
    network.stack.callback(stop_event.set)
    flows = [(talker, (GROUP, VOICE_PORT)) for talker in talkers]
    flows += [] if HAS_ONE_TALKER else [(post, (drone.address, COMMAND_PORT))]
    for node, destination in flows:
        threading.Thread(target=send_packets, args=(node, destination, stop_event), daemon=True).start()
    receiver_socket, sender_socket = post.open_socket(VIDEO_PORT), sender.open_socket()

    def measure_delivered_ratio(phase, duration_s):
        start_time, packet_count, payloads = time.monotonic(), duration_s * PACKET_RATE_HZ, []
        for index in range(packet_count):
            sender_socket.sendto(bytes([phase]) + os.urandom(PACKET_SIZE), (post.address, VIDEO_PORT))
            time.sleep(max(0, start_time + (index + 1) / PACKET_RATE_HZ - time.monotonic()))
            payloads += drain_socket(receiver_socket)
        return sum(payload[0] == phase for payload in payloads) / packet_count

    measure_delivered_ratio(0, 10)
    ratio = measure_delivered_ratio(1, 20)
    summary = f"{ratio:.1%} of the video packets arrived from 10 to 30 s after the start"
    print(summary)
    return [summary] if ratio < MIN_DELIVERED_RATIO else []


run_case(check_video)
