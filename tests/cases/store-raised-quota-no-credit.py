#!/usr/bin/env python3
"""Promise: a sender waits only while the receiver is full.

Fault: an unread stream stops at a third of max_bytes = 200 MB. A reload raises max_bytes to 2 GB, but the receiver
sends no credit while more than 24 MiB of the old credit remain, so the waiting messages stay until they expire.
With --control the receiver starts with 2 GB.
"""

import os
import time

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, MIB, get_bulk_status, get_message_count, post_confirmed, start_star

MESSAGE_COUNT = 80
RAISED_MAX_BYTES = 2_000_000_000


def test_raised_quota():
    receiver_options = {"max_bytes": RAISED_MAX_BYTES if IS_CONTROL else 200_000_000}
    with start_star(
        disk_mib=2048, receiver_options=receiver_options, link_settings={"mesh": {"rate_kbit": 200000, "delay_ms": 2}}
    ) as (fleet, [sender], receiver):
        payload = os.urandom(MIB)
        for _ in range(MESSAGE_COUNT):
            post_confirmed(sender, receiver, "logs", payload)
        wait_until(lambda: get_message_count(receiver, "inbox") >= 55, 60, "55 messages")
        time.sleep(8)
        print("before the reload:", get_message_count(receiver, "inbox"), "messages received")
        receiver.bulk_options["max_bytes"] = RAISED_MAX_BYTES
        receiver.reload_daemon()
        wait_until(lambda: get_bulk_status(receiver)["max_bytes"] == RAISED_MAX_BYTES, 5, "reload")
        if wait_until(lambda: get_message_count(receiver, "inbox") == MESSAGE_COUNT, 25):
            return []
        return [
            f"{get_message_count(sender, 'stored')} of {MESSAGE_COUNT} messages still wait 25 s after max_bytes "
            f"rose to {RAISED_MAX_BYTES}; the receiver uses {get_bulk_status(receiver)['used_bytes']} bytes"
        ]


run_test(test_raised_quota)
