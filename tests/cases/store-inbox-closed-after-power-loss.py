#!/usr/bin/env python3
"""After a power loss of the receiver, delivered messages cannot be read while their sender is away.

--control stops the daemon cleanly before the reboot.
"""

from lib.harness import run_test, start_pair, wait_until
from lib_record import stop_daemon
from lib_store import IS_CONTROL, get_message_count, post_confirmed

READ_TIMEOUT_S = 15


def test_power_loss():
    with start_pair() as (fleet, sender, receiver):
        post_confirmed(sender, receiver, "log", b"last position")
        wait_until(lambda: get_message_count(sender, "delivered") == 1, 10, "delivery")
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        if IS_CONTROL:
            assert stop_daemon(receiver) == 0
        else:
            receiver.kill_daemon()
        assert receiver.start_daemon(is_new_boot=True)
        is_read = receiver.drain_inbox(sender, "log", timeout_s=READ_TIMEOUT_S)
        return [] if is_read else [f"the delivered message was not returned within {READ_TIMEOUT_S} s"]


run_test(test_power_loss)
