#!/usr/bin/env python3
"""A message must not be delivered after its lifetime if the sender's wall clock is correct at the contact.

Both nodes are off for two lifetimes, and boot with the time of their shutdown, as hosts without a real-time clock do.
Only the sender gets the correct time, after its daemon's start and before the contact. With --control it gets the time
before the start.
"""

import time

from lib.harness import run_test, start_pair
from lib_record import stop_daemon
from lib_store import IS_CONTROL, post_confirmed

LIFETIME_S, DOWNTIME_S = 10, 20


def check_lifetime():
    with start_pair(lifetime_s=LIFETIME_S) as (fleet, sender, receiver):
        post_confirmed(sender, receiver, "orders", b"first")
        assert receiver.drain_inbox(sender, "orders", timeout_s=1), "the first message did not arrive"
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        message_id, post_time = post_confirmed(sender, receiver, "orders", b"drop water"), time.monotonic()
        assert all(stop_daemon(node) == 0 for node in (sender, receiver))
        time.sleep(DOWNTIME_S)
        sender.set_wall_clock_offset(0 if IS_CONTROL else -DOWNTIME_S)
        receiver.set_wall_clock_offset(-DOWNTIME_S)
        assert all(node.start_daemon(is_new_boot=True) for node in (sender, receiver))
        time.sleep(0.5)
        sender.set_wall_clock_offset(0)
        time.sleep(0.5)
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        sender.wait_for_peer(receiver)
        age_s = time.monotonic() - post_time
        messages = receiver.drain_inbox(sender, "orders", timeout_s=3)
        state = sender.get_message_state(receiver, "orders", message_id)["state"]
        if not messages:
            assert state == "expired", f"the unread message is {state}"
            return []
        return [
            f"with lifetime_s = {LIFETIME_S}, the message arrived over {age_s:.0f} s after its post, and is {state}"
        ]


run_test(check_lifetime)
