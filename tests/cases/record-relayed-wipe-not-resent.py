#!/usr/bin/env python3
"""After a wipe of a relayed receiver, an unacknowledged message must be sent again within its lifetime.

The chain is post-1, crew-1, crew-2, crew-3. crew-3 sends crew-1 a message, and crew-1's disk is replaced 35 s
later, before its reader has taken it. With --control, crew-1 and crew-3 also hear each other directly.
"""

import time

from lib.harness import run_test, wait_until
from lib_certified_record import IS_CONTROL, Fleet

IDLE_TIME_S, LIFETIME_S = 35, 90


def check_resend():
    with Fleet(["post-1", "crew-1", "crew-2", "crew-3"], disk_mib=64) as fleet:
        post, receiver, relay, sender = fleet.nodes.values()
        for pair in [(post, receiver), (receiver, relay), (relay, sender)] + [(receiver, sender)] * IS_CONTROL:
            fleet.set_link("mesh", *pair, delay_ms=5)
        sender.bulk_options["lifetime_s"] = LIFETIME_S
        fleet.write_configs()
        fleet.start_daemons()
        sender.wait_for_peer(post)
        message_id = wait_until(lambda: sender.post_message(receiver, "orders", b"order")[1], 10, "the confirmation")
        expiry_time = time.monotonic() + LIFETIME_S
        if sender.run_cli("wait", "--bulk", "--timeout", 10).returncode != 0:
            raise RuntimeError("the message was not delivered")
        time.sleep(IDLE_TIME_S)
        receiver.kill_daemon()
        receiver.wipe_disk()
        receiver.erase_run_directory()
        receiver.start_daemon(is_new_boot=True)
        if wait_until(
            lambda: receiver.get_status()["bulk"]["usage"]["inbox"]["count"], expiry_time + 3 - time.monotonic()
        ):
            return []
        state = sender.get_message_state(receiver, "orders", message_id)["state"]
        if sender.run_cli("ping", post.name).returncode != 0:
            raise RuntimeError(f"the route from {sender.name} to {post.name} through {receiver.name} does not work")
        return [
            f"after the lifetime of {LIFETIME_S} s the inbox is empty, and the sender reports the message as {state}"
        ]


run_test(check_resend)
