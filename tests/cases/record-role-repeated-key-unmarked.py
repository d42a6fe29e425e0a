#!/usr/bin/env python3
"""At most one copy of a keyed message to the role `post` may lack Kestrel-Possible-Repeat.

One post's reader acknowledges the messages. The sender's disk is wiped, that post's daemon stops, and the client
repeats its requests with the same idempotency keys. --control leaves the sender's disk intact.
"""

from lib.harness import run_test, wait_until
from lib_certified_record import IS_CONTROL, Fleet

MESSAGE_COUNT = 10


def post_messages(sender):
    for index in range(MESSAGE_COUNT):
        request = ("POST", "/v1/outbox/post/logs", b"message %d" % index, {"Idempotency-Key": f"log-{index}"})
        wait_until(lambda: sender.request_json(*request)[0] in (200, 201), 10, f"confirmation of message {index}")


def check_copies():
    with Fleet(["post-1", "post-2", "crew-1"], disk_mib=64) as fleet:
        *posts, sender = fleet.nodes.values()
        fleet.connect_all("mesh", delay_ms=5)
        fleet.write_configs()
        fleet.start_daemons()
        for post in posts:
            sender.wait_for_peer(post)
        post_messages(sender)
        first, second = sorted(posts, key=lambda post: -len(post.drain_inbox(sender, "logs")))
        if sender.run_cli("wait", "--bulk", "--timeout", 10).returncode != 0:
            raise RuntimeError("the first copies were not delivered")
        sender.stop_daemon()
        if not IS_CONTROL:
            sender.wipe_disk()
        first.stop_daemon()
        sender.start_daemon()
        sender.wait_for_peer(second)
        post_messages(sender)
        copies = second.drain_inbox(sender, "logs", 8)
        for _, payload, headers in copies:
            print(
                payload.decode(),
                [name for name in headers if name.startswith("Kestrel-") and name != "Kestrel-Message-Id"],
            )
        unmarked_count = sum("Kestrel-Possible-Repeat" not in headers for _, _, headers in copies)
        if unmarked_count:
            return [
                f"{second.name} returned {unmarked_count} of {MESSAGE_COUNT} acknowledged messages "
                "again, without Kestrel-Possible-Repeat"
            ]
        return []


run_test(check_copies)
