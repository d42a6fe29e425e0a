#!/usr/bin/env python3
"""Promise: a message that is reported as expired, with `may_have_arrived` false, was not read.

Fault: the return direction of the link fails, the receiving application reads and acknowledges a message, and the
receiver is wiped. The sender then reports that the message expired and cannot have arrived. Any state that does not
deny the arrival passes. With --control the receiver is restarted and keeps its disk.
"""

import time

from lib.harness import run_test, start_pair, wait_until
from lib_record import IS_CONTROL, post_message, read_message, wait_for_empty_store

LIFETIME_S = 3


def check_reported_state():
    with start_pair(lifetime_s=LIFETIME_S) as (fleet, sender, receiver):
        post_message(sender, receiver, "orders", b"first")
        read_message(receiver, sender, "orders")
        wait_for_empty_store(sender)
        fleet.set_direction("mesh", receiver, sender, is_cut=True)
        message_id = post_message(sender, receiver, "orders", b"second")
        assert read_message(receiver, sender, "orders")[1] == b"second"
        receiver.kill_daemon()
        if not IS_CONTROL:
            receiver.wipe_disk()
        time.sleep(LIFETIME_S + 1)
        assert receiver.start_daemon()
        fleet.set_direction("mesh", receiver, sender, is_cut=False)
        sender.wait_for_peer(receiver)
        wait_until(lambda: not sender.get_message_state(receiver, "orders", message_id)["may_have_arrived"], 10)
        state = sender.get_message_state(receiver, "orders", message_id)
        return [f"a message that was read and acknowledged is reported as {state}"] * (
            state["state"] == "expired" and not state["may_have_arrived"]
        )


run_test(check_reported_state)
