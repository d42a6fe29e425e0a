#!/usr/bin/env python3
"""A message that the reader has acknowledged must not be returned again without a mark.

Both nodes are wiped across a reboot, with no contact in between, so they equal a new pair. The client repeats its post
with the same idempotency key, and Kestrel-Stream-Start must tell the reader that the earlier keys are unknown.
--control leaves the sender's disk in place, so a repeat needs Kestrel-Possible-Repeat.
"""

from lib.harness import run_test, start_pair
from lib_record import stop_daemon
from lib_store import IS_CONTROL, post_confirmed


def check_repeat():
    with start_pair() as (_, sender, receiver):
        post_confirmed(sender, receiver, "orders", b"drop water", "order-1")
        assert len(receiver.drain_inbox(sender, "orders", timeout_s=3)) == 1, "the first copy did not arrive"
        assert all(stop_daemon(node) == 0 for node in (sender, receiver))
        receiver.wipe_disk()
        if not IS_CONTROL:
            sender.wipe_disk()
        assert all(node.start_daemon(is_new_boot=True) for node in (sender, receiver))
        sender.wait_for_peer(receiver)
        assert sender.post_message(receiver, "orders", b"drop water", "order-1")[0] in (200, 201)
        return [
            f"the acknowledged message was returned again with the headers {headers}"
            for _, _, headers in receiver.drain_inbox(sender, "orders", timeout_s=4)
            if ("Kestrel-Possible-Repeat" if IS_CONTROL else "Kestrel-Stream-Start") not in headers
        ]


run_test(check_repeat)
