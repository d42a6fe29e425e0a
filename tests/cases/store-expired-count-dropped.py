#!/usr/bin/env python3
"""Promise: an expired message is reported at both ends; the stream's next message carries the count.

Fault: at the start of a session the receiver evicts finished epochs beyond 512, with their unreported expired counts.
With 600 streams, one outage and one restart, the next message of some streams follows a missing one with no marker.
With --control there are 200 streams.
"""

import time

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, get_bulk_status, get_message_count, map_parallel, post_confirmed, start_star

STREAM_COUNT = 200 if IS_CONTROL else 600
LIFETIME_S = 5


def test_expired_count():
    with start_star(sender_options={"lifetime_s": LIFETIME_S}) as (fleet, [sender], receiver):
        streams = [f"sensor-{index}" for index in range(STREAM_COUNT)]
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        map_parallel(lambda stream: post_confirmed(sender, receiver, stream, b"expires"), streams)
        time.sleep(LIFETIME_S + 1)
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        wait_until(lambda: get_bulk_status(receiver)["counters"]["inbox_expired"] == STREAM_COUNT, 20, "expiry")
        time.sleep(2)
        receiver.kill_daemon()
        receiver.start_daemon()
        receiver.wait_for_peer(sender)
        time.sleep(3)
        map_parallel(lambda stream: post_confirmed(sender, receiver, stream, b"arrives"), streams)
        wait_until(lambda: get_message_count(receiver, "inbox") == STREAM_COUNT, 20, "delivery")
        unmarked_count = 0
        for stream in streams:
            [(_, _, headers)] = receiver.drain_inbox(sender, stream, timeout_s=0)
            unmarked_count += headers.get("Kestrel-Expired-Count") != "1"
        return [f"{unmarked_count} of {STREAM_COUNT} messages lack Kestrel-Expired-Count: 1"] if unmarked_count else []


run_test(test_expired_count)
