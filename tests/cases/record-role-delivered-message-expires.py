#!/usr/bin/env python3
"""A message to the role `post` that reads `delivered` must not expire, and must reach the surviving post.

The first post's daemon is paused while the messages are sent to it, then loses its link, and resumes after their
lifetime. The second post stores them, and is destroyed before its reader has taken them.
--control resumes the first post within the lifetime.
"""

import signal
import time

from lib.harness import run_test, wait_until
from lib_certified_record import IS_CONTROL, Fleet

LIFETIME_S, MESSAGE_COUNT = 15, 5


def check_failover():
    with Fleet(["post-1", "post-2", "crew-1"], disk_mib=64) as fleet:
        *posts, sender = fleet.nodes.values()
        sender.bulk_options["lifetime_s"] = LIFETIME_S
        fleet.connect_all("mesh", delay_ms=5)
        fleet.write_configs()
        fleet.start_daemons()
        for post in posts:
            sender.wait_for_peer(post)

        def post_message(body):
            return sender.request_json("POST", "/v1/outbox/post/logs", body)[1]["id"]

        def get_states(ids):
            return [sender.request_json("GET", f"/v1/outbox/post/logs/{key}")[1]["state"] for key in ids]

        post_message(b"first")
        first, second = sorted(posts, key=lambda post: -len(post.drain_inbox(sender, "logs")))
        first.process.send_signal(signal.SIGSTOP)
        ids = [post_message(b"message %d" % index) for index in range(MESSAGE_COUNT)]
        time.sleep(0.3)
        fleet.set_isolation(first, True)
        wait_until(lambda: set(get_states(ids)) == {"delivered"}, 12, "delivery to the second post")
        time.sleep(0 if IS_CONTROL else LIFETIME_S)
        first.process.send_signal(signal.SIGCONT)
        time.sleep(1)
        fleet.set_isolation(first, False)
        time.sleep(5)
        print("states before the loss of the second post:", get_states(ids))
        second.kill_daemon()
        messages = first.drain_inbox(sender, "logs", 15)
        states = get_states(ids)
        print("states afterwards:", states)
        violations = []
        if "expired" in states:
            violations.append(f"{states.count('expired')} of {MESSAGE_COUNT} messages went from delivered to expired")
        if [message[0] for message in messages] != ids:
            violations.append(f"the surviving post got {len(messages)} of {MESSAGE_COUNT} unacknowledged messages")
        return violations


run_test(check_failover)
