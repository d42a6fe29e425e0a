#!/usr/bin/env python3
"""After the sender returns with an old copy of its disk, the next message must mark the gap of one that was never sent.

An image of the disk cannot be told from a power loss, so the mark is Kestrel-Gap-Unverified. --control restores the
copy without a reboot, which proves the loss, so the mark is Kestrel-Gap.
"""

from lib.harness import run_test, start_pair
from lib_store import IS_CONTROL, post_confirmed


def test_gap_mark():
    with start_pair() as (fleet, sender, receiver):
        post_confirmed(sender, receiver, "logs", b"first")
        assert receiver.drain_inbox(sender, "logs"), "the first message did not arrive"
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        sender.save_snapshot()
        post_confirmed(sender, receiver, "logs", b"lost")
        sender.kill_daemon()
        sender.restore_snapshot()
        sender.start_daemon(is_new_boot=not IS_CONTROL)
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        sender.wait_for_peer(receiver)
        post_confirmed(sender, receiver, "logs", b"next")
        [(_, _, headers)] = receiver.drain_inbox(sender, "logs", timeout_s=3)
        expected = "Kestrel-Gap" if IS_CONTROL else "Kestrel-Gap-Unverified"
        return [] if expected in headers else [f"the message after a lost one has no {expected}"]


run_test(test_gap_mark)
