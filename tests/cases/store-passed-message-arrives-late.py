#!/usr/bin/env python3
"""The surviving post must get all unacknowledged messages of the role in order.

The first post's daemon is paused while two messages are sent to it, and loses its link. It resumes after the
lifetime of the first message, and within that of the second. The other post stores both, and is destroyed before
its reader has taken them. --control resumes the first post within both lifetimes.
"""

import signal
import time

from lib.harness import run_test, wait_until
from lib_certified_record import IS_CONTROL, Fleet

LIFETIME_S, INTERVAL_S = 8, 0.5


def check_order():
    with Fleet(["post-1", "post-2", "crew-1"], disk_mib=64) as fleet:
        *posts, sender = fleet.nodes.values()
        sender.bulk_options["lifetime_s"] = LIFETIME_S
        fleet.connect_all("mesh", delay_ms=5)
        fleet.write_configs()
        fleet.start_daemons()
        for post in posts:
            sender.wait_for_peer(post)

        def post_messages(numbers):
            for number in numbers:
                if sender.request_json("POST", "/v1/outbox/post/logs", b"%d" % number)[0] != 201:
                    raise RuntimeError(f"message {number} was not confirmed")

        post_messages([0])
        first_post, second_post = sorted(posts, key=lambda post: -len(post.drain_inbox(sender, "logs")))
        numbers = [1, 2]
        first_post.process.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        post_messages([1])
        time.sleep(INTERVAL_S)
        post_messages([2])
        time.sleep(0.3)
        fleet.set_isolation(first_post, True)
        wait_until(
            lambda: sender.get_status()["bulk"]["usage"]["delivered"]["count"] == len(numbers), 12, "the failover"
        )
        time.sleep(0 if IS_CONTROL else start_time + LIFETIME_S + INTERVAL_S / 2 - time.monotonic())
        first_post.process.send_signal(signal.SIGCONT)
        time.sleep(1)
        fleet.set_isolation(first_post, False)
        time.sleep(5)
        second_post.kill_daemon()
        time.sleep(8)
        messages = first_post.drain_inbox(sender, "logs", 5)
        received_numbers = [int(payload) for _, payload, _ in messages]
        expired_count = sum(int(headers.get("Kestrel-Expired-Count", 0)) for _, _, headers in messages)
        if received_numbers != numbers or expired_count:
            return [f"the reader got {received_numbers}, with a Kestrel-Expired-Count of {expired_count}"]
        return []


run_test(check_order)
