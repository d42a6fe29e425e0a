#!/usr/bin/env python3
"""Confirmed messages must arrive within their lifetime on an idle, lossless link.

Ten nodes share a 20 Mbit/s mesh with 2 ms of delay. crew-9 talks on a voice channel, and only its own links have 0 to
20 ms of jitter. crew-1 posts 2 MB to its neighbor, the post. With --control, crew-9 has no jitter.
With --delay-step, crew-9 has no jitter, and its delay rises by 20 ms. LIFETIME_S overrides the lifetime.
"""

import os
import sys
import threading
import time

from lib_certified_network import IS_CONTROL, VOICE_PORT, poll_until, run_case

GROUP, RATE_KBIT, DISTURBANCE_MS = "239.2.3.1", 20_000, 20
MESSAGE_COUNT, MESSAGE_SIZE, LIFETIME_S = 20, 100_000, int(os.environ.get("LIFETIME_S", 40))


def send_voice(talker, stop_event):
    with talker.open_socket() as udp_socket:
        while not stop_event.wait(0.02):
            udp_socket.sendto(bytes(60), (GROUP, VOICE_PORT))


def check_upload(network):
    post = network.add_node("post-1", "post", groups=[GROUP])
    crews = [network.add_node(f"crew-{index}", groups=[GROUP]) for index in range(1, 10)]
    sender, talker = crews[0], crews[-1]
    sender.tables += f"[bulk]\nlifetime_s = {LIFETIME_S}\n"
    network.start_emulator()
    network.connect_all(network.nodes, rate_kbit=RATE_KBIT)

    def set_talker_links(**settings):
        for node in [] if IS_CONTROL else network.nodes[:-1]:
            network.set_link(node, talker, rate_kbit=RATE_KBIT, **settings)

    if "--delay-step" not in sys.argv:
        set_talker_links(jitter_ms=DISTURBANCE_MS)
    network.start_daemons()
    sender.wait_for_contact(post)
    stop_event = threading.Event()
    network.stack.callback(stop_event.set)
    threading.Thread(target=send_voice, args=(talker, stop_event), daemon=True).start()
    time.sleep(10)
    if "--delay-step" in sys.argv:
        set_talker_links(delay_ms=2 + DISTURBANCE_MS)
    start_time = time.monotonic()
    for _ in range(MESSAGE_COUNT):
        status, body = sender.request_api("POST", "/v1/outbox/post-1/logs", os.urandom(MESSAGE_SIZE))
        if status != 201:
            raise RuntimeError(f"POST returned {status}: {body}")

    def get_count(node, state):
        return node.get_status()["bulk"]["usage"][state]["count"]

    poll_until(lambda: get_count(sender, "stored") == 0, LIFETIME_S + 5, 0.5)
    delivered_count, expired_count = get_count(sender, "delivered"), get_count(sender, "expired")
    summary = f"{delivered_count} delivered and {expired_count} expired after {time.monotonic() - start_time:.1f} s"
    print(summary)
    return [] if delivered_count == MESSAGE_COUNT else [summary]


run_case(check_upload)
