#!/usr/bin/env python3
"""Promise: a post gets 429 if the backlog would take over half the lifetime, so confirmed messages arrive in time.

Fault: the backlog counts only payload bytes, while the rate counts channel bytes with about 15 bytes of framing for
each message. One stream of 4-byte readings on a constant, lossless 64 kbit/s link is admitted for more than a
lifetime, and confirmed messages expire. No fault is injected. With --control the messages have 400 bytes.
"""

import time

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, get_bulk_status, get_message_count, post_confirmed, post_pipelined, start_star

LIFETIME_S = 30
MESSAGE_BYTES = 400 if IS_CONTROL else 4


def test_small_messages():
    with start_star(sender_options={"lifetime_s": LIFETIME_S}, link_settings={"mesh": {"rate_kbit": 64}}) as (
        fleet,
        [sender],
        receiver,
    ):
        # The daemon measures the rate on this backlog, so that every later post passes admission.
        for _ in range(60):
            post_confirmed(sender, receiver, "readings", bytes(1000))
        wait_until(lambda: get_message_count(sender, "stored") <= 15, 25, "rate measurement")
        deadline = time.monotonic() + 15
        while get_bulk_status(sender)["counters"]["backlog_refusals"] == 0 and time.monotonic() < deadline:
            post_pipelined(sender, receiver, "readings", bytes(MESSAGE_BYTES), batch_size=10)
        wait_until(lambda: get_message_count(sender, "stored") == 0, LIFETIME_S + 5, "delivery or expiry")
        time.sleep(5)
        counters = get_bulk_status(sender)["counters"]
        print("posted:", counters["posted"], "refusals:", counters["backlog_refusals"])
        expired_count = get_message_count(sender, "expired")
        return [f"{expired_count} of {counters['posted']['count']} confirmed messages expired"] if expired_count else []


run_test(test_small_messages)
