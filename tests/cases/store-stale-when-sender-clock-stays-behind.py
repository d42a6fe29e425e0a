#!/usr/bin/env python3
"""A message that arrives after its lifetime, because the sender's wall clock missed the time without power, must have
Kestrel-Age-Unverified.

Both nodes are off for two lifetimes. The sender boots with the time of its shutdown, and its clock is never set.
--control boots it with the correct time, and it must then expire.
"""

import time

from lib.harness import run_test, start_pair
from lib_record import stop_daemon
from lib_store import IS_CONTROL, post_confirmed

LIFETIME_S, DOWNTIME_S = 8, 16


def check_lifetime():
    with start_pair(lifetime_s=LIFETIME_S) as (fleet, sender, receiver):
        post_confirmed(sender, receiver, "orders", b"first")
        assert receiver.drain_inbox(sender, "orders", timeout_s=1), "the first message did not arrive"
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        post_confirmed(sender, receiver, "orders", b"drop water")
        assert all(stop_daemon(node) == 0 for node in (sender, receiver))
        time.sleep(DOWNTIME_S)
        sender.set_wall_clock_offset(0 if IS_CONTROL else -DOWNTIME_S)
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        assert all(node.start_daemon(is_new_boot=True) for node in (sender, receiver))
        sender.wait_for_peer(receiver)
        return [
            f"with lifetime_s = {LIFETIME_S}, the message arrived after over {DOWNTIME_S} s with the headers {headers}"
            for _, _, headers in receiver.drain_inbox(sender, "orders", timeout_s=3)
            if IS_CONTROL or "Kestrel-Age-Unverified" not in headers
        ]


run_test(check_lifetime)
