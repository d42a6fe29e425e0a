#!/usr/bin/env python3
"""After an inbox purge the sender must report the messages as expired, and must not send them again by itself.

post-1 holds five unread messages for the role and is killed, so post-2 gets them. The operator purges post-2's inbox.
With --control, post-2 is the first carrier.
"""

import signal
import time

from lib_certified_store import IS_CONTROL, require, run_case, wait_until

MESSAGE_COUNT = 5


def check_purge(fleet):
    first_post, second_post = fleet.add_node("post-1", "post"), fleet.add_node("post-2", "post")
    sender = fleet.add_node("engine-7")
    carrier = second_post if IS_CONTROL else first_post
    carrier.start_daemon()
    sender.start_daemon()
    sender.wait_for_peers(carrier)
    for index in range(MESSAGE_COUNT):
        sender.post_message("post", "logs", b"%d" % index)
    require(wait_until(lambda: carrier.get_bulk_counts()["inbox"] == MESSAGE_COUNT, 10), "the first delivery")
    if not IS_CONTROL:
        second_post.start_daemon()
        first_post.stop_daemon(signal.SIGKILL)
    require(wait_until(lambda: second_post.get_bulk_counts()["inbox"] == MESSAGE_COUNT, 20), "the delivery to post-2")
    time.sleep(1)
    status, body, _ = second_post.send_request("POST", "/v1/bulk/purge?mailbox=inbox&state=any")
    require(status == 200 and b"%d" % MESSAGE_COUNT in body, f"the purge returned {status}: {body}")
    time.sleep(5)
    counts = sender.get_bulk_counts()
    messages = second_post.drain_inbox(sender.name, "logs")
    if messages or counts["expired"] != MESSAGE_COUNT:
        return [f"the reader got {len(messages)} purged messages, and the sender had {counts}: {messages[:1]}"]
    return []


run_case(check_purge)
