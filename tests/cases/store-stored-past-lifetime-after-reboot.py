#!/usr/bin/env python3
"""After a reboot of its sender, a message past its lifetime may read `stored` only with `lifetime_unverified`.

All clocks are correct. The sender is off for two lifetimes, and its peer is out of range when it returns. Once the peer
has answered, the message must be `expired` without the mark, and a retry must deliver it. --control restarts the daemon
within the same boot, so it must be `expired` at once.
"""

import time

from lib.harness import run_test, start_pair
from lib_record import stop_daemon
from lib_store import IS_CONTROL, post_confirmed

LIFETIME_S, DOWNTIME_S = 10, 20


def check_state():
    with start_pair(lifetime_s=LIFETIME_S) as (fleet, sender, receiver):
        post_confirmed(sender, receiver, "orders", b"first")
        assert receiver.drain_inbox(sender, "orders", timeout_s=1), "the first message did not arrive"
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        message_id = post_confirmed(sender, receiver, "orders", b"drop water")
        assert stop_daemon(sender) == 0
        time.sleep(DOWNTIME_S)
        assert sender.start_daemon(is_new_boot=not IS_CONTROL)

        def get_state():
            state = sender.get_message_state(receiver, "orders", message_id)
            return state["state"], state.get("lifetime_unverified")

        first_state = get_state()
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        sender.wait_for_peer(receiver)
        early_count = len(receiver.drain_inbox(sender, "orders", timeout_s=3))
        second_state = get_state()
        sender.request_json("POST", "/v1/bulk/retry")
        result = (first_state, early_count, second_state, len(receiver.drain_inbox(sender, "orders", timeout_s=3)))
        expected = (("expired", False) if IS_CONTROL else ("stored", True), 0, ("expired", False), 1)
        return [f"the states and the counts of read messages are {result}, expected {expected}"] * (result != expected)


run_test(check_state)
