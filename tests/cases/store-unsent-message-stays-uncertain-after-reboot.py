#!/usr/bin/env python3
"""may_have_arrived must stay set exactly if neither node can rule out the arrival.

The receiver reboots out of range before the post. The sender reboots, and the message expires before their next
contact. An earlier boot of the sender may have sent it to an earlier disk of the receiver, so the flag must stay.
--control leaves out the reboot after the post, so the flag must clear.
"""

import time

from lib.harness import run_test, start_pair
from lib_record import stop_daemon
from lib_store import IS_CONTROL, post_confirmed

LIFETIME_S = 3


def check_state():
    with start_pair(lifetime_s=LIFETIME_S) as (fleet, sender, receiver):
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        assert stop_daemon(receiver) == 0 and receiver.start_daemon(is_new_boot=True)
        # Without a session, the sender cannot transmit the message.
        assert stop_daemon(sender) == 0 and sender.start_daemon()
        message_id = post_confirmed(sender, receiver, "orders", b"drop water")
        if not IS_CONTROL:
            assert stop_daemon(sender) == 0 and sender.start_daemon(is_new_boot=True)
        time.sleep(LIFETIME_S + 2)
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        post_confirmed(sender, receiver, "orders", b"next")
        assert [payload for _, payload, _ in receiver.drain_inbox(sender, "orders", timeout_s=4)] == [b"next"]
        state = sender.get_message_state(receiver, "orders", message_id)
        return [f"after the peer's answer, the state is {state}"] * (state["may_have_arrived"] == IS_CONTROL)


run_test(check_state)
