#!/usr/bin/env python3
"""A post that has returned must delete its copies of messages that were acknowledged at another post.

The second post's reader acknowledges the messages 5 s after the first post's return. With --control it does so before.
"""

import time

from lib.harness import run_test, wait_until
from lib_certified_record import IS_CONTROL, Fleet

MESSAGE_COUNT = 20


def check_deletion():
    with Fleet(["post-1", "post-2", "crew-1"], disk_mib=64) as fleet:
        *posts, sender = fleet.nodes.values()
        fleet.connect_all("mesh", delay_ms=5)
        fleet.write_configs()
        fleet.start_daemons()
        for post in posts:
            sender.wait_for_peer(post)

        def count_inbox(post):
            return post.get_status()["bulk"]["usage"]["inbox"]["count"]

        for index in range(MESSAGE_COUNT):
            sender.request_json("POST", "/v1/outbox/post/logs", b"message %d" % index)
        first = wait_until(
            lambda: next((post for post in posts if count_inbox(post) == MESSAGE_COUNT), None), 10, "delivery"
        )
        second = next(post for post in posts if post is not first)
        first.kill_daemon()
        wait_until(lambda: count_inbox(second) == MESSAGE_COUNT, 15, "failover")
        messages = second.drain_inbox(sender, "logs") if IS_CONTROL else []
        first.start_daemon()
        sender.wait_for_peer(first)
        time.sleep(5)
        messages += second.drain_inbox(sender, "logs")
        if len(messages) != MESSAGE_COUNT:
            raise RuntimeError(f"the second post's reader got {len(messages)} of {MESSAGE_COUNT} messages")
        wait_until(lambda: sender.get_status()["bulk"]["usage"]["delivered"]["count"] == 0, 10, "acknowledgements")
        if wait_until(lambda: count_inbox(first) == 0, 30):
            return []
        copies = first.drain_inbox(sender, "logs")
        marked_count = sum("Kestrel-Possible-Repeat" in headers for _, _, headers in copies)
        return [
            f"30 s after their acknowledgement, {first.name} returns {len(copies)} copies, "
            f"{marked_count} of them marked"
        ]


run_test(check_deletion)
