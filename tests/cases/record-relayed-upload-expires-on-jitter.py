#!/usr/bin/env python3
"""A relayed node's confirmed messages must not expire on an idle 20 Mbit/s mesh with 10 ms of jitter.

Ten nodes share a mesh, and scout-1 reaches the post through one relay. The jitter rises from 1 to 10 ms. scout-1 and a
node with a direct path each send 64 kbit/s of class `default`, and post 1 MB. --control keeps the jitter at 1 ms.
"""

import itertools
import os
import threading
import time

from lib.harness import run_test, wait_until
from lib_certified_record import CLASS_PORTS, IS_CONTROL, Fleet

LIFETIME_S = int(os.environ.get("LIFETIME_S", 60))
INITIAL_JITTER_MS, JITTER_MS = int(os.environ.get("INITIAL_JITTER_MS", 1)), 1 if IS_CONTROL else 10
MESSAGE_COUNT, MESSAGE_SIZE = 20, 50_000


def send_datagrams(udp_socket, address):
    while True:
        udp_socket.sendto(bytes(800), (address, CLASS_PORTS["default"]))
        time.sleep(0.1)


def check_uploads():
    with Fleet(["post-1", *(f"crew-{number}" for number in range(1, 9)), "scout-1"], disk_mib=64) as fleet:
        post, *crews, scout = fleet.nodes.values()
        senders, pairs = (crews[-1], scout), [*itertools.combinations([post, *crews], 2), (scout, crews[0])]
        for pair in pairs:
            fleet.set_link("mesh", *pair, delay_ms=5, jitter_ms=INITIAL_JITTER_MS, rate_kbit=20000)
        for sender in senders:
            sender.bulk_options["lifetime_s"] = LIFETIME_S
        fleet.write_configs()
        fleet.start_daemons()
        scout.wait_for_peer(post)
        time.sleep(8)
        for pair in pairs:
            fleet.set_link("mesh", *pair, jitter_ms=JITTER_MS)
        with post.open_udp_socket(CLASS_PORTS["default"]):
            for sender in senders:
                threading.Thread(
                    target=send_datagrams, args=(sender.open_udp_socket(), post.address), daemon=True
                ).start()
            time.sleep(5)
            for sender, _ in itertools.product(senders, range(MESSAGE_COUNT)):
                sender.post_message(post, "logs", os.urandom(MESSAGE_SIZE))
            start_time, violations = time.monotonic(), []
            for sender in senders:
                wait_until(lambda: sender.get_status()["bulk"]["usage"]["stored"]["count"] == 0, LIFETIME_S + 5)
                bulk = sender.get_status()["bulk"]
                posted_count, delivered_count = (bulk["counters"][name]["count"] for name in ("posted", "delivered"))
                print(
                    f"{sender.name}: {delivered_count} of {posted_count} delivered after "
                    f"{time.monotonic() - start_time:.0f} s"
                )
                if delivered_count < MESSAGE_COUNT:
                    violations.append(
                        f"{sender.name} delivered {delivered_count} of {MESSAGE_COUNT} messages; "
                        f"{bulk['usage']['expired']['count']} expired"
                    )
            print(
                "datagrams delivered from scout-1:",
                post.get_peer_status(scout.name)["classes"]["default"]["delivered_packets"],
            )
            return violations


run_test(check_uploads)
