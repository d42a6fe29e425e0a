#!/usr/bin/env python3
"""A message must not expire early because the receiver's wall clock was set after its daemon had started.

Both wall clocks are an hour behind when the session starts. The receiver's is set, a further message is delivered, and
both nodes reboot within seconds. No clock is ever ahead. --control sets the receiver's clock before the session starts.
"""

import time

from lib.harness import run_test, start_pair
from lib_record import stop_daemon
from lib_store import IS_CONTROL, post_confirmed

LAG_S = 3600


def check_lifetime():
    with start_pair() as (fleet, sender, receiver):
        assert all(stop_daemon(node) == 0 for node in (sender, receiver))
        sender.set_wall_clock_offset(-LAG_S)
        receiver.set_wall_clock_offset(0 if IS_CONTROL else -LAG_S)
        assert all(node.start_daemon(is_new_boot=True) for node in (sender, receiver))
        for payload in (b"before the correction", b"after the correction"):
            post_confirmed(sender, receiver, "orders", payload)
            assert receiver.drain_inbox(sender, "orders", timeout_s=3), f"{payload} did not arrive"
            receiver.set_wall_clock_offset(0)
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        message_id, post_time = post_confirmed(sender, receiver, "orders", b"drop water"), time.monotonic()
        assert all(stop_daemon(node) == 0 for node in (sender, receiver))
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        assert all(node.start_daemon(is_new_boot=True) for node in (sender, receiver))
        sender.wait_for_peer(receiver)
        if receiver.drain_inbox(sender, "orders", timeout_s=3):
            return []
        state = sender.get_message_state(receiver, "orders", message_id)["state"]
        assert state == "expired", f"the unread message is {state}"
        return [f"with lifetime_s = 600, the message is expired {time.monotonic() - post_time:.0f} s after its post"]


run_test(check_lifetime)
