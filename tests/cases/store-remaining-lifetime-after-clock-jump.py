#!/usr/bin/env python3
"""remaining_lifetime_ms must be the time for which a message can still be delivered.

The sender reboots out of range, and its wall clock jumps ahead by half a lifetime. --control leaves out the jump.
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
        sender.set_wall_clock_offset(0 if IS_CONTROL else LIFETIME_S // 2)
        assert sender.start_daemon(is_new_boot=True)
        remaining_s = sender.get_message_state(receiver, "orders", message_id)["remaining_lifetime_ms"] / 1000
        expected_s = LIFETIME_S - (time.monotonic() - post_time)
        is_wrong = abs(remaining_s - expected_s) > TOLERANCE_S
        return [f"the remaining lifetime is {remaining_s:.0f} s, expected {expected_s:.0f} s"] * is_wrong


run_test(check_remaining_lifetime)
