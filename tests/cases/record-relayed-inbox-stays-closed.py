#!/usr/bin/env python3
"""After a power loss, an inbox must open soon if its sender is running and reachable through a relay.

The chain is post-1, crew-1, crew-2, crew-3. crew-3 sends crew-1 a message, and crew-1 loses power 35 s later,
before its reader has taken it. With --control, crew-1 and crew-3 also hear each other directly.
"""

import time

from lib.harness import run_test, wait_until
from lib_certified_record import IS_CONTROL, Fleet

IDLE_TIME_S, OPEN_TIMEOUT_S = 35, 60


def check_inbox():
    with Fleet(["post-1", "crew-1", "crew-2", "crew-3"], disk_mib=64) as fleet:
        post, receiver, relay, sender = fleet.nodes.values()
        for pair in [(post, receiver), (receiver, relay), (relay, sender)] + [(receiver, sender)] * IS_CONTROL:
            fleet.set_link("mesh", *pair, delay_ms=5)
        fleet.write_configs()
        fleet.start_daemons()
        sender.wait_for_peer(post)
        wait_until(lambda: sender.post_message(receiver, "orders", b"order")[0] == 201, 10, "the confirmation")
        if sender.run_cli("wait", "--bulk", "--timeout", 10).returncode != 0:
            raise RuntimeError("the message was not delivered")
        time.sleep(IDLE_TIME_S)
        receiver.cut_power()
        receiver.start_daemon(is_new_boot=True)
        start_time = time.monotonic()

        def read_inbox():
            return receiver.send_request("GET", f"/v1/inbox/{sender.name}/orders")

        if wait_until(lambda: read_inbox()[0] == 200, OPEN_TIMEOUT_S):
            print(f"the inbox opened after {time.monotonic() - start_time:.1f} s")
            return []
        status, headers, _ = read_inbox()
        if sender.run_cli("ping", post.name).returncode != 0:
            raise RuntimeError(f"the route from {sender.name} to {post.name} through {receiver.name} does not work")
        return [
            f"{OPEN_TIMEOUT_S} s after the boot the inbox answers {status}, and Kestrel-Inbox-Closed "
            f"is {headers.get('Kestrel-Inbox-Closed')}"
        ]


run_test(check_inbox)
