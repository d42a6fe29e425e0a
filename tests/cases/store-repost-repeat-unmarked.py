#!/usr/bin/env python3
"""A message that arrives a second time must have Kestrel-Possible-Repeat.

The receiver reads a message and is wiped before the sender hears of it. The sender purges the message, restarts, and
gets the same post again. --control leaves out the restart.
"""

import time

from lib.harness import run_command, run_test, start_pair
from lib_store import IS_CONTROL, post_confirmed


def test_repeat_mark():
    with start_pair() as (fleet, sender, receiver):
        time.sleep(2)
        fleet.set_direction("mesh", receiver, sender, is_cut=True)
        post_confirmed(sender, receiver, "logs", b"record", "key")
        assert receiver.drain_inbox(sender, "logs"), "the first copy did not arrive"
        receiver.kill_daemon()
        receiver.wipe_disk()
        run_command(*sender.get_cli_command("bulk", "purge", "--state", "any", "--force"))
        if not IS_CONTROL:
            sender.kill_daemon()
            sender.start_daemon()
        fleet.set_direction("mesh", receiver, sender, is_cut=False)
        receiver.start_daemon()
        receiver.wait_for_peer(sender)
        time.sleep(2)
        assert sender.post_message(receiver, "logs", b"record", "key")[0] == 200, "the key was not recognized"
        [(_, _, headers)] = receiver.drain_inbox(sender, "logs", timeout_s=3)
        return [] if "Kestrel-Possible-Repeat" in headers else ["the second copy has no Kestrel-Possible-Repeat"]


run_test(test_repeat_mark)
