#!/usr/bin/env python3
"""A message must not expire before the end of its lifetime because the wall clock is an hour ahead after a reboot.

--control leaves the clock as it is.
"""

from lib.harness import run_test, start_pair
from lib_store import IS_CONTROL, post_confirmed

WALL_CLOCK_JUMP_S = 3600


def test_clock_jump():
    with start_pair() as (fleet, sender, receiver):
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        message_id = post_confirmed(sender, receiver, "orders", b"drop water")
        sender.kill_daemon()
        if not IS_CONTROL:
            sender.set_wall_clock_offset(WALL_CLOCK_JUMP_S)
        sender.start_daemon(is_new_boot=True)
        state = sender.get_message_state(receiver, "orders", message_id)
        return [] if state["state"] == "stored" else [f"seconds after its post, the message is {state}"]


run_test(test_clock_jump)
