#!/usr/bin/env python3
"""After a reboot of its sender, a message whose lifetime has ended must be `expired`, so that an operator can retry
it.

All clocks are correct. The sender is off for two lifetimes, and its peer is out of range when it returns. The
operator runs a retry, and the peer comes into range a second later. --control restarts the daemon within the same
boot.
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
        message_id, post_time = post_confirmed(sender, receiver, "orders", b"drop water"), time.monotonic()
        assert stop_daemon(sender) == 0
        time.sleep(DOWNTIME_S)
        assert sender.start_daemon(is_new_boot=not IS_CONTROL)
        state, age_s = sender.get_message_state(receiver, "orders", message_id), time.monotonic() - post_time
        retry_count = sender.request_json("POST", "/v1/bulk/retry")[1]["count"]
        time.sleep(1)
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        sender.wait_for_peer(receiver)
        read_count = len(receiver.drain_inbox(sender, "orders", timeout_s=3))
        final_state = sender.get_message_state(receiver, "orders", message_id)["state"]
        if state["state"] == "expired" and read_count == 1:
            return []
        return [
            f"{age_s:.0f} s after its post, with lifetime_s = {LIFETIME_S}, the message is {state['state']} with "
            f"remaining_lifetime_ms = {state['remaining_lifetime_ms']}; the retry "
            f"took {retry_count} messages; after contact "
            f"{read_count} arrived, and it is {final_state}"
        ]


run_test(check_state)
