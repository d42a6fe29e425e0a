#!/usr/bin/env python3
"""Promise: a confirmed message is forwarded after an outage, and expires only if it cannot arrive in its lifetime.

Fault: the sender always transmits the oldest message, even if too little lifetime remains to complete it. If
messages were posted during an outage at a slightly higher rate than the returning link carries, each one expires in
mid-transfer. The link is saturated for a whole lifetime and delivers nothing. With --control the link is faster
than the posts.
"""

import os
import time

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, get_message_count, post_confirmed, start_star

LIFETIME_S = 30
POST_INTERVAL_S = 1
MESSAGE_BYTES = 300_000
RATE_KBIT = 6000 if IS_CONTROL else 2000


def test_backlog_after_outage():
    with start_star(sender_options={"lifetime_s": LIFETIME_S}, link_settings={"mesh": {"rate_kbit": RATE_KBIT}}) as (
        fleet,
        [sender],
        receiver,
    ):
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        time.sleep(2)
        message_count = LIFETIME_S // POST_INTERVAL_S
        start_time = time.monotonic()
        for index in range(message_count):
            post_confirmed(sender, receiver, "logs", os.urandom(MESSAGE_BYTES))
            time.sleep(max(0, start_time + (index + 1) * POST_INTERVAL_S - time.monotonic()))
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        wait_until(lambda: get_message_count(sender, "stored") == 0, LIFETIME_S + 5, "delivery or expiry")
        received_count = len(receiver.drain_inbox(sender, "logs"))
        carried_bytes = receiver.request_json("GET", "/v1/status")[1]["classes"]["bulk"]["delivered_bytes"]
        summary = (
            f"{received_count} of {message_count} messages arrived; the link carried {carried_bytes} bulk bytes, "
            f"the size of {carried_bytes / MESSAGE_BYTES:.1f} messages"
        )
        print(summary)
        return [summary] if received_count < message_count / 3 else []


run_test(test_backlog_after_outage)
