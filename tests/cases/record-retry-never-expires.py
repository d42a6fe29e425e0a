#!/usr/bin/env python3
"""Promise: a retry gives a message a new lifetime, and a message that cannot arrive within its lifetime is
reported as expired within 2 s of its end.

Fault: a link outage, during which the operator runs `kestrel bulk retry` on an expired message. The message then stays
`stored`, with a constant `remaining_lifetime_ms`, for the rest of the outage, and arrives however old it is.
With --control the peer has confirmed the expiry before the outage in which the retry runs.
"""

import time

from lib.harness import run_command, run_test, start_pair, wait_until
from lib_record import IS_CONTROL, post_message

LIFETIME_S, OUTAGE_S = 3, 15


def check_retried_lifetime():
    with start_pair(lifetime_s=LIFETIME_S) as (fleet, sender, receiver):
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        message_id = post_message(sender, receiver, "orders", b"order")
        time.sleep(LIFETIME_S + 2)
        if IS_CONTROL:
            fleet.set_link("mesh", sender, receiver, is_cut=False)
            wait_until(
                lambda: not sender.get_message_state(receiver, "orders", message_id)["may_have_arrived"],
                20,
                "the answer",
            )
            time.sleep(1)
            fleet.set_link("mesh", sender, receiver, is_cut=True)
        assert sender.get_message_state(receiver, "orders", message_id)["state"] == "expired"
        run_command(*sender.get_cli_command("bulk", "retry"))
        time.sleep(OUTAGE_S)
        state, violations = sender.get_message_state(receiver, "orders", message_id), []
        if state["state"] != "expired":
            violations.append(
                f"{OUTAGE_S} s after the retry, with lifetime_s = {LIFETIME_S}, the state is {state['state']} and "
                f"remaining_lifetime_ms is {state['remaining_lifetime_ms']}"
            )
        receiver.kill_daemon()
        assert receiver.start_daemon()
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        sender.wait_for_peer(receiver)
        if receiver.drain_inbox(sender, "orders", 4):
            violations.append(f"the restarted peer received the message over {OUTAGE_S} s after the retry")
        return violations


run_test(check_retried_lifetime)
