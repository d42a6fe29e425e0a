#!/usr/bin/env python3
"""With `metered = true`, video must prefer other links.

A drone and a post are neighbors on an idle, lossless 50 Mbit/s mesh of nine nodes, and also share a metered LTE
link with 25 ms of delay. One silent crew hears only one other crew. The drone sends 1.8 Mbit/s of video to the
post. With --control, that crew hears all nodes. LTE_DELAY_MS overrides the delay.
"""

import json
import os
import time

from lib_certified_network import IS_CONTROL, VIDEO_PORT, run_case, run_command

GROUP, PACKET_RATE_HZ, PACKET_SIZE, MAX_METERED_SHARE = "239.2.3.1", 200, 1100, 0.1


def check_video(network):
    post = network.add_node("post-1", "post", media=("mesh", "lte"), groups=[GROUP])
    drone = network.add_node("drone-1", "drone", media=("mesh", "lte"), groups=[GROUP])
    drone.link_keys["lte"] = {"metered": True}
    distant_crew, *crews = [network.add_node(f"crew-{index}", groups=[GROUP]) for index in range(7)]
    network.start_emulator()
    network.connect_all([post, drone, *crews])
    for node in [post, drone, *crews] if IS_CONTROL else crews[:1]:
        network.set_link(distant_crew, node)
    network.set_link(post, drone, "lte", delay_ms=int(os.environ.get("LTE_DELAY_MS", 25)), rate_kbit=20_000)
    network.start_daemons()
    post.wait_for_contact(drone)
    time.sleep(8)
    network.stack.enter_context(post.open_socket(VIDEO_PORT))
    sender_socket = drone.open_socket()

    def read_metered_bytes():
        output = run_command("ip", "-n", drone.namespace, "-s", "-j", "link", "show", "lte").stdout
        return json.loads(output)[0]["stats64"]["tx"]["bytes"]

    initial_bytes, start_time, packet_count = read_metered_bytes(), time.monotonic(), 20 * PACKET_RATE_HZ
    for index in range(packet_count):
        sender_socket.sendto(os.urandom(PACKET_SIZE), (post.address, VIDEO_PORT))
        time.sleep(max(0, start_time + (index + 1) / PACKET_RATE_HZ - time.monotonic()))
    metered_bytes, video_bytes = read_metered_bytes() - initial_bytes, packet_count * PACKET_SIZE
    summary = f"the metered link sent {metered_bytes} bytes during {video_bytes} bytes of video"
    print(summary)
    return [summary] if metered_bytes > MAX_METERED_SHARE * video_bytes else []


run_case(check_video)
