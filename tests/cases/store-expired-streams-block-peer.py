#!/usr/bin/env python3
"""Promise: expired and purged messages must not block later messages.

Fault: the receiver never deletes an epoch whose last message expired. At 2,048 of them it resets the session at each
new epoch, so no later message arrives, even after both daemons restart. With --control 1,800 streams are used.
"""

import time

from lib.harness import run_test
from lib_store import IS_CONTROL, get_bulk_status, map_parallel, post_confirmed, print_store_log, start_star

ROUND_COUNT = 3
STREAMS_PER_ROUND = 600 if IS_CONTROL else 700
LIFETIME_S = 2


def test_expired_streams():
    with start_star(sender_options={"lifetime_s": LIFETIME_S}) as (fleet, [sender], receiver):
        for round_index in range(ROUND_COUNT):
            fleet.set_link("mesh", sender, receiver, is_cut=True)
            map_parallel(
                lambda index: post_confirmed(sender, receiver, f"job-{round_index}-{index}", b"x"),
                range(STREAMS_PER_ROUND),
            )
            time.sleep(LIFETIME_S + 1)
            fleet.set_link("mesh", sender, receiver, is_cut=False)
            time.sleep(6)
            print("purge:", sender.request_json("POST", "/v1/bulk/purge"), get_bulk_status(receiver)["counters"])
        sender.bulk_options["lifetime_s"] = 600
        for node in (sender, receiver):
            node.kill_daemon()
            node.start_daemon()
        sender.wait_for_peer(receiver)
        message_id = post_confirmed(sender, receiver, "logs", b"fresh")
        status = receiver.send_request("GET", "/v1/inbox/sender/logs?timeout_ms=20000", timeout_s=25)[0]
        print_store_log(receiver)
        if status == 200:
            return []
        return [
            f"a new message did not arrive in 20 s after both daemons restarted: "
            f"{sender.get_message_state(receiver, 'logs', message_id)}"
        ]


run_test(test_expired_streams)
