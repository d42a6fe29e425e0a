#!/usr/bin/env python3
"""Promise (docs/api.md: Kestrel-Expired-Count messages "directly before it expired or were purged").

A message arrives and is read, but the link fails before the Ack. It expires at the sender, is retried, and expires
again in the outage. The sender then reports it as delivered, and the next message has Kestrel-Expired-Count: 1.
--control leaves out the retry.
"""

import time

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, post_confirmed, start_star

LIFETIME_S = 4


def test_expired_count():
    with start_star(sender_options={"lifetime_s": LIFETIME_S}) as (fleet, [sender], receiver):
        time.sleep(2)
        fleet.set_direction("mesh", receiver, sender, is_cut=True)
        message_id = post_confirmed(sender, receiver, "logs", b"first")
        [(received_id, _, _)] = receiver.drain_inbox(sender, "logs", 1)
        assert received_id == message_id
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        time.sleep(LIFETIME_S)
        if not IS_CONTROL:
            assert sender.request_json("POST", "/v1/bulk/retry")[1]["count"] == 1
        time.sleep(LIFETIME_S + 1)
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        wait_until(lambda: sender.get_message_state(receiver, "logs", message_id)["acknowledged"], 20, "the Ack")
        post_confirmed(sender, receiver, "logs", b"second")
        [(_, _, headers)] = receiver.drain_inbox(sender, "logs", 3)
        expired_count = headers.get("Kestrel-Expired-Count")
        return [f"Kestrel-Expired-Count is {expired_count}, and the reader got every message"] if expired_count else []


run_test(test_expired_count)
