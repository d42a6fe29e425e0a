#!/usr/bin/env python3
"""Promise: 507 means that the store is full of messages, and waiting or a purge frees the space.

Fault: a partly received message is charged at its full size, and only its sender can release it. If the senders
never return, the charge outlasts the lifetime, the removal of the peers, a purge and a restart. The store lists no
message and refuses posts. With --control the senders stop after their messages are complete.
"""

import os
import time

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, MIB, get_bulk_status, get_message_count, post_confirmed, start_star

LIFETIME_S = 20
LOST_SENDER_COUNT = 4
MAX_BYTES = 20_000_000


def test_partial_messages():
    with start_star(
        LOST_SENDER_COUNT + 1,
        sender_options={"lifetime_s": LIFETIME_S},
        receiver_options={"max_bytes": MAX_BYTES, "lifetime_s": LIFETIME_S},
        link_settings={"mesh": {"rate_kbit": 10000}},
    ) as (fleet, senders, receiver):
        *lost_senders, remaining_peer = senders
        for index, sender in enumerate(lost_senders, 1):
            post_confirmed(sender, receiver, "logs", os.urandom(4 * MIB))
            wait_until(lambda: get_bulk_status(receiver)["used_bytes"] >= index * 4 * MIB, 10, "start of the message")
            if IS_CONTROL:
                wait_until(lambda: get_message_count(receiver, "inbox") == index, 15, "delivery")
            sender.kill_daemon()
        time.sleep(LIFETIME_S + 5)
        receiver.peer_names = [remaining_peer.name]
        receiver.kill_daemon()
        receiver.start_daemon()
        wait_until(lambda: get_bulk_status(receiver).get("available"), 10, "store")
        for mailbox in ("inbox", "outbox"):
            print("purge", mailbox, receiver.request_json("POST", f"/v1/bulk/purge?mailbox={mailbox}&state=any"))
        print("streams:", receiver.request_json("GET", "/v1/bulk/streams"))
        if wait_until(lambda: receiver.post_message(remaining_peer, "maps", bytes(4 * MIB))[0] == 201, 10):
            return []
        return [
            f"a post of 4 MiB gets 507 from a store with no message; used_bytes is "
            f"{get_bulk_status(receiver)['used_bytes']} of {MAX_BYTES}"
        ]


run_test(test_partial_messages)
