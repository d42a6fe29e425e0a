#!/usr/bin/env python3
"""After a clean reboot of the receiver, delivered messages can be read while their sender is away.

The receiver has learned the sender's endpoint, and stops while the write of the file `endpoints` is pending,
which is 2 to 2.5 s after its start. --control stops it after that write.
"""

import sys
import time

from lib.harness import Fleet, run_test, wait_until
from lib_record import post_message, stop_daemon

STOP_TIME_S = 3.5 if "--control" in sys.argv else 2.2


def check_read():
    with Fleet(["sender", "receiver"]) as fleet:
        sender, receiver = fleet.nodes.values()
        fleet.add_peering(sender, receiver)
        fleet.set_link("mesh", sender, receiver)
        sender.start_daemon(is_new_boot=True)
        message_id = post_message(sender, receiver, "log", b"last position")
        sender.index = 200  # The receiver's configuration gets an endpoint that the sender has left.
        receiver.start_daemon(is_new_boot=True)
        sender.index = 1
        stop_time = time.monotonic() + STOP_TIME_S
        wait_until(lambda: sender.get_message_state(receiver, "log", message_id)["state"] == "delivered", 2, "delivery")
        time.sleep(max(stop_time - time.monotonic(), 0))
        assert stop_daemon(receiver) == 0
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        assert receiver.start_daemon(is_new_boot=True)
        status, headers, _ = receiver.send_request("GET", "/v1/inbox/sender/log?timeout_ms=10000", timeout_s=15)
        return [f"the read got {status} with the headers {headers}"] * (status != 200)


run_test(check_read)
