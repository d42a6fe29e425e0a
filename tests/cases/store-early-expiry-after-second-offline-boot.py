#!/usr/bin/env python3
"""A message must not be charged with a downtime that ended before its post.

The sender is off for longer than a lifetime, and boots out of range with the time of its shutdown. It confirms a
message, reboots at once, and meets its peer, which has kept running. --control omits the second reboot.
"""

import time

from lib.harness import run_test, start_pair
from lib_record import stop_daemon
from lib_store import IS_CONTROL, post_confirmed

LIFETIME_S, DOWNTIME_S = 20, 25


def check_lifetime():
    with start_pair(lifetime_s=LIFETIME_S) as (fleet, sender, receiver):
        post_confirmed(sender, receiver, "logs", b"first")
        assert receiver.drain_inbox(sender, "logs", timeout_s=1), "the first message did not arrive"
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        assert stop_daemon(sender) == 0
        time.sleep(DOWNTIME_S)
        sender.set_wall_clock_offset(-DOWNTIME_S)
        assert sender.start_daemon(is_new_boot=True)
        message_id, post_time = post_confirmed(sender, receiver, "logs", b"second"), time.monotonic()
        if not IS_CONTROL:
            assert stop_daemon(sender) == 0 and sender.start_daemon(is_new_boot=True)
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        sender.wait_for_peer(receiver)
        if receiver.drain_inbox(sender, "logs", timeout_s=3):
            return []
        state, age_s = sender.get_message_state(receiver, "logs", message_id)["state"], time.monotonic() - post_time
        assert state == "expired" and age_s < LIFETIME_S, f"the unread message is {state} after {age_s:.0f} s"
        return [f"with lifetime_s = {LIFETIME_S}, the message is expired {age_s:.0f} s after its post"]


run_test(check_lifetime)
