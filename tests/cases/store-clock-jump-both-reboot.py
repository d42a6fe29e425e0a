#!/usr/bin/env python3
"""A message that expires because the wall clock is an hour ahead after a reboot must say that this is unverified.

The receiver reboots too, so its monotonic clock cannot measure the time, and a retry must deliver the message.
--control leaves the receiver running, and the message must then arrive without a retry or a mark.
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
        messages = receiver.drain_inbox(sender, "orders", timeout_s=3)
        state = sender.get_message_state(receiver, "orders", message_id)
        if not IS_CONTROL and state["state"] == "expired" and state.get("lifetime_unverified"):
            sender.request_json("POST", "/v1/bulk/retry")
            messages = receiver.drain_inbox(sender, "orders", timeout_s=3)
        is_correct = len(messages) == 1 and "Kestrel-Age-Unverified" not in messages[0][2]
        return [] if is_correct else [f"seconds after its post, the message is {state}, and the reader got {messages}"]


run_test(test_clock_jump)
