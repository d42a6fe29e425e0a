#!/usr/bin/env python3
"""A message must not expire before the end of its lifetime because the wall clock is an hour ahead after a reboot.

The receiver reboots too, so its monotonic clock cannot measure the time. --control leaves the receiver running.
"""

from lib.harness import run_test, start_pair
from lib_store import IS_CONTROL, post_confirmed

WALL_CLOCK_JUMP_S = 3600


def test_clock_jump():
    with start_pair() as (fleet, sender, receiver):
        post_confirmed(sender, receiver, "orders", b"first")
        assert receiver.drain_inbox(sender, "orders"), "the first message did not arrive"
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        message_id = post_confirmed(sender, receiver, "orders", b"drop water")
        sender.kill_daemon()
        sender.set_wall_clock_offset(WALL_CLOCK_JUMP_S)
        if not IS_CONTROL:
            receiver.kill_daemon()
            receiver.start_daemon(is_new_boot=True)
        sender.start_daemon(is_new_boot=True)
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        sender.wait_for_peer(receiver)
        is_read = receiver.drain_inbox(sender, "orders", timeout_s=3)
        state = sender.get_message_state(receiver, "orders", message_id)
        return [] if is_read else [f"seconds after its post, the message is {state}"]


run_test(test_clock_jump)
