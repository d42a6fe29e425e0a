#!/usr/bin/env python3
"""remaining_lifetime_ms must be the time for which a message can still be delivered, or be marked as unverified.

The sender reboots out of range, and its wall clock jumps ahead by half a lifetime. --control restarts the daemon within
the same boot, so the figure must be right and unmarked.
"""

import time

from lib.harness import run_test, start_pair
from lib_record import stop_daemon
from lib_store import IS_CONTROL, post_confirmed

LIFETIME_S, TOLERANCE_S = 600, 3


def check_remaining_lifetime():
    with start_pair(lifetime_s=LIFETIME_S) as (fleet, sender, receiver):
        post_confirmed(sender, receiver, "orders", b"first")
        assert receiver.drain_inbox(sender, "orders", timeout_s=1), "the first message did not arrive"
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        message_id, post_time = post_confirmed(sender, receiver, "orders", b"drop water"), time.monotonic()
        assert stop_daemon(sender) == 0
        sender.set_wall_clock_offset(LIFETIME_S // 2)
        assert sender.start_daemon(is_new_boot=not IS_CONTROL)
        state = sender.get_message_state(receiver, "orders", message_id)
        remaining_s = state["remaining_lifetime_ms"] / 1000
        expected_s = LIFETIME_S - (time.monotonic() - post_time)
        is_wrong = abs(remaining_s - expected_s) > TOLERANCE_S
        return [f"the state is {state}, and {expected_s:.0f} s remain"] * (is_wrong != state.get("lifetime_unverified"))


run_test(check_remaining_lifetime)
