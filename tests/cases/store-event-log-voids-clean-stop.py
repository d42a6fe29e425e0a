#!/usr/bin/env python3
"""After an upgrade and a clean reboot of the receiver, delivered messages can be read while their sender is away.

An earlier release leaves no event log in the state directory. The first run here has the same effect, because it uses
another state directory whose `bulk` is a symbolic link. With --control the log exists.
"""

import sys

from lib.harness import Fleet, run_test, wait_until
from lib_record import post_message, stop_daemon


def check_read():
    with Fleet(["sender", "receiver"]) as fleet:
        sender, receiver = fleet.nodes.values()
        fleet.add_peering(sender, receiver)
        fleet.set_link("mesh", sender, receiver)
        state_directory, first_directory = receiver.disk / "state", receiver.disk / "first"
        (state_directory / "bulk").mkdir(0o700, parents=True)
        first_directory.mkdir()
        (first_directory / "bulk").symlink_to(state_directory / "bulk")
        if "--control" not in sys.argv:
            receiver.node_options["state_directory"] = str(first_directory)
        fleet.start_daemons()
        message_id = post_message(sender, receiver, "log", b"last position")
        wait_until(lambda: sender.get_message_state(receiver, "log", message_id)["state"] == "delivered", 9, "delivery")
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        assert stop_daemon(receiver) == 0
        receiver.node_options.clear()
        assert receiver.start_daemon(is_new_boot=True)
        status, headers, _ = receiver.send_request("GET", "/v1/inbox/sender/log?timeout_ms=10000", timeout_s=15)
        return [f"the read got {status} with the headers {headers}"] * (status != 200)


run_test(check_read)
