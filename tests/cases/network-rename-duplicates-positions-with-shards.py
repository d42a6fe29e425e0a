#!/usr/bin/env python3
"""Each group packet must be delivered once.

A crew sends positions at 10 Hz to a group over LTE, and reloads three times with a certificate for a new name. The post
has two shards. With --control, it has one.
"""

import collections
import threading
import time

from lib_certified_network import IS_CONTROL, POSITION_PORT, drain_socket, run_case

GROUP, RENAME_COUNT = "239.2.3.1", 3


def check_duplicates(network):
    post = network.add_node("post-1", "post", media=("lte",), groups=[GROUP], shards=1 if IS_CONTROL else 2)
    sender, other_crew = (network.add_node(name, media=("lte",), groups=[GROUP]) for name in ("crew-1", "crew-2"))
    network.start_emulator()
    network.connect_all(network.nodes, "lte", delay_ms=20)
    network.start_daemons()
    sender.wait_for_contact(post, other_crew)
    receiver_socket, sender_socket = post.open_socket(POSITION_PORT, GROUP), sender.open_socket()
    stop_event = threading.Event()
    network.stack.callback(stop_event.set)

    def send_positions():
        while not stop_event.wait(0.1):
            sender_socket.sendto(b"%d" % time.monotonic_ns(), (GROUP, POSITION_PORT))

    threading.Thread(target=send_positions, daemon=True).start()
    time.sleep(4)
    for index in range(RENAME_COUNT):
        sender.name = f"engine-{index}"
        sender.sign_certificate()
        sender.reload_daemon()
        time.sleep(2.5)
    counts = collections.Counter(drain_socket(receiver_socket))
    if len(counts) < 50:
        raise RuntimeError(f"only {len(counts)} positions arrived")
    duplicate_count = sum(counts.values()) - len(counts)
    return [f"{duplicate_count} of {len(counts)} positions arrived twice"] if duplicate_count else []


run_case(check_duplicates)
