#!/usr/bin/env python3
"""Promise (docs/api.md): with Kestrel-Expired-Count, "this many messages directly before it expired or were purged".

Fault: an outage. Three messages expire, `kestrel bulk retry` runs twice during the outage, and they expire again each
time. The next message has Kestrel-Expired-Count: 9, in a stream that has had three others. --control leaves out the
retries.
"""

import time

from lib.harness import run_test
from lib_store import IS_CONTROL, post_confirmed, start_star

LIFETIME_S = 3
MESSAGE_COUNT = 3


def test_expired_count():
    with start_star(sender_options={"lifetime_s": LIFETIME_S}) as (fleet, [sender], receiver):
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        time.sleep(2)
        for _ in range(MESSAGE_COUNT):
            post_confirmed(sender, receiver, "logs", b"record")
        time.sleep(LIFETIME_S + 0.5)
        for _ in range(0 if IS_CONTROL else 2):
            assert sender.request_json("POST", "/v1/bulk/retry")[1]["count"] == MESSAGE_COUNT
            time.sleep(LIFETIME_S + 0.5)
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        time.sleep(4)
        post_confirmed(sender, receiver, "logs", b"next")
        [(_, _, headers)] = receiver.drain_inbox(sender, "logs", 3)
        expired_count = int(headers.get("Kestrel-Expired-Count", 0))
        violation = f"Kestrel-Expired-Count is {expired_count}, expected {MESSAGE_COUNT}"
        return [] if expired_count == MESSAGE_COUNT else [violation]


run_test(test_expired_count)
