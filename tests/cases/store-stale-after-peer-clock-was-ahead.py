#!/usr/bin/env python3
"""A message must not be delivered after its lifetime if the sender's wall clock has always been correct.

The receiver's wall clock is AHEAD_S ahead when the session starts, and is corrected before the last contact. Both nodes
are then off for two lifetimes. --control keeps the receiver's clock correct. The sender must count as a host without a
real-time clock, so it first boots once with its clock behind, unless the host has none.
"""

import os
import time

from lib.harness import run_test, start_pair
from lib_record import stop_daemon
from lib_store import IS_CONTROL, post_confirmed

LIFETIME_S, DOWNTIME_S, AHEAD_S = 10, 20, 18


def check_lifetime():
    with start_pair(lifetime_s=LIFETIME_S) as (fleet, sender, receiver):
        if os.path.exists("/sys/class/rtc/rtc0"):
            assert stop_daemon(sender) == 0 and sender.start_daemon(is_new_boot=True)
        assert stop_daemon(receiver) == 0
        receiver.set_wall_clock_offset(0 if IS_CONTROL else AHEAD_S)
        assert receiver.start_daemon(is_new_boot=True)
        for payload in (b"before the correction", b"after the correction"):
            post_confirmed(sender, receiver, "orders", payload)
            assert receiver.drain_inbox(sender, "orders", timeout_s=3), f"{payload} did not arrive"
            receiver.set_wall_clock_offset(0)
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        message_id, post_time = post_confirmed(sender, receiver, "orders", b"drop water"), time.monotonic()
        assert all(stop_daemon(node) == 0 for node in (sender, receiver))
        time.sleep(DOWNTIME_S)
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        age_s = time.monotonic() - post_time
        assert all(node.start_daemon(is_new_boot=True) for node in (sender, receiver))
        sender.wait_for_peer(receiver)
        messages = receiver.drain_inbox(sender, "orders", timeout_s=3)
        state = sender.get_message_state(receiver, "orders", message_id)["state"]
        if not messages:
            assert state == "expired", f"the unread message is {state}"
            return []
        return [
            f"with lifetime_s = {LIFETIME_S}, the message arrived over {age_s:.0f} s after its post, and is {state}"
        ]


run_test(check_lifetime)
