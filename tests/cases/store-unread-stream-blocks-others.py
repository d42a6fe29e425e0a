#!/usr/bin/env python3
"""Promise: an unread stream stops at about a third of the space, and the peer's other streams continue.

Fault: the third is measured when the stream stops. When two more peers then add unread streams, the first peer holds
more than the free space and its credit becomes 0. Its 100-byte messages on a stream with a waiting reader are not sent,
although over a quarter of max_bytes is free. With --control only the first peer has an unread stream.
"""

import os
import time

from lib.harness import run_test
from lib_store import IS_CONTROL, get_bulk_status, post_confirmed, start_star

MAX_BYTES = 30_000_000
MESSAGE_BYTES = 100_000
TIMEOUT_S = 30


def fill_unread_stream(sender, receiver):
    for _ in range(MAX_BYTES // 2 // MESSAGE_BYTES):
        post_confirmed(sender, receiver, "logs", os.urandom(MESSAGE_BYTES))
    used_bytes = None
    while used_bytes != (used_bytes := get_bulk_status(receiver)["used_bytes"]):
        time.sleep(2)
    print(f"after the unread stream of {sender.name}: used_bytes={used_bytes}")


def test_other_stream_continues():
    with start_star(3, receiver_options={"max_bytes": MAX_BYTES}) as (fleet, senders, receiver):
        for sender in senders[:1] if IS_CONTROL else senders:
            fill_unread_stream(sender, receiver)
        sender = senders[0]
        # The first message can still use credit that was granted before the other peers sent.
        for index in range(3):
            message_id = post_confirmed(sender, receiver, "orders", bytes(100))
            path = f"/v1/inbox/{sender.name}/orders"
            if receiver.send_request("GET", f"{path}?timeout_ms={TIMEOUT_S * 1000}", timeout_s=TIMEOUT_S + 5)[0] != 200:
                free_bytes = MAX_BYTES - get_bulk_status(receiver)["used_bytes"]
                return [
                    f"message {index + 1} of 100 bytes did not arrive in {TIMEOUT_S} s, with {free_bytes} of "
                    f"{MAX_BYTES} bytes free"
                ]
            receiver.send_request("DELETE", f"{path}/{message_id}")
            time.sleep(1)
        return []


run_test(test_other_stream_continues)
