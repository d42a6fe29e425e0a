#!/usr/bin/env python3
"""After a clean reboot of the receiver, delivered messages cannot be read while their sender is away.

--control restarts the daemon within the same boot.
"""

import sys

from lib.harness import run_test, start_pair, wait_until
from lib_record import post_message, stop_daemon

LIFETIME_S, READ_TIMEOUT_S = 20, 45


def check_read():
    with start_pair(lifetime_s=LIFETIME_S) as (fleet, sender, receiver):
        message_id = post_message(sender, receiver, "log", b"last position")
        wait_until(
            lambda: sender.get_message_state(receiver, "log", message_id).get("state") == "delivered", 10, "delivery"
        )
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        assert stop_daemon(receiver) == 0
        assert receiver.start_daemon(is_new_boot="--control" not in sys.argv)
        status = receiver.send_request(
            "GET", f"/v1/inbox/sender/log?timeout_ms={READ_TIMEOUT_S * 1000}", timeout_s=READ_TIMEOUT_S + 5
        )[0]
        state = sender.get_message_state(receiver, "log", message_id)["state"]
        return [f"the sender reports {state}, and GET returned {status} after {READ_TIMEOUT_S} s"] * (status != 200)


run_test(check_read)
