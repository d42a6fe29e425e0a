#!/usr/bin/env python3
"""A message that the reader has acknowledged must not be returned again without Kestrel-Possible-Repeat.

The sender is wiped and the receiver is restored from a backup, with no contact in between. The client repeats its post
with the same idempotency key. --control leaves the sender's disk in place.
"""

from lib.harness import run_test, start_pair
from lib_record import restore_backup, save_backup, stop_daemon
from lib_store import IS_CONTROL, post_confirmed


def check_repeat():
    with start_pair() as (_, sender, receiver):
        post_confirmed(sender, receiver, "orders", b"first")
        assert receiver.drain_inbox(sender, "orders", timeout_s=2), "the first message did not arrive"
        assert stop_daemon(receiver) == 0
        save_backup(receiver)
        assert receiver.start_daemon()
        post_confirmed(sender, receiver, "orders", b"drop water", "order-1")
        assert len(receiver.drain_inbox(sender, "orders", timeout_s=3)) == 1, "the first copy did not arrive"
        assert all(stop_daemon(node) == 0 for node in (sender, receiver))
        restore_backup(receiver)
        if not IS_CONTROL:
            sender.wipe_disk()
        assert all(node.start_daemon(is_new_boot=True) for node in (sender, receiver))
        sender.wait_for_peer(receiver)
        assert sender.post_message(receiver, "orders", b"drop water", "order-1")[0] in (200, 201)
        return [
            f"the acknowledged message was returned again with the headers {headers}"
            for _, _, headers in receiver.drain_inbox(sender, "orders", timeout_s=4)
            if "Kestrel-Possible-Repeat" not in headers
        ]


run_test(check_repeat)
