#!/usr/bin/env python3
"""Promise: confirmed bulk arrives within its lifetime, also on links that change.

Fault: a lossless 10 Mbit/s LTE link goes from 25 to 27 ms to 35 to 55 ms of delay, as after a handover. The sender
takes the new jitter for a queue and uses 1 to 15% of the link for over a minute. Confirmed messages that need 24 s
expire after 60 s. With --control, the link has the second delay from the start.
"""

import os
import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet

LIFETIME_S, MESSAGE_COUNT, MESSAGE_BYTES = 60, 24, 1_000_000


def test_bulk_after_jitter_rise():
    with NetworkFleet(["engine", "post"], media=["lte"]) as fleet:
        sender, receiver = fleet.nodes.values()
        fleet.add_all_peerings()
        sender.bulk_options["lifetime_s"] = LIFETIME_S
        later_delay = {"delay_ms": 35, "jitter_ms": 20}
        fleet.set_link(
            "lte",
            sender,
            receiver,
            rate_kbit=10000,
            **(later_delay if IS_CONTROL else {"delay_ms": 25, "jitter_ms": 2}),
        )
        fleet.start_daemons()
        sender.wait_for_peer(receiver)
        time.sleep(6)
        fleet.set_link("lte", sender, receiver, **later_delay)
        time.sleep(3)
        results = [sender.post_message(receiver, "logs", os.urandom(MESSAGE_BYTES)) for _ in range(MESSAGE_COUNT)]
        confirmed_ids = [message_id for status, message_id in results if status == 201]
        if not confirmed_ids:
            raise RuntimeError(f"no message was confirmed: {results}")
        start_time, received_ids = time.monotonic(), []
        while len(received_ids) < len(confirmed_ids) and time.monotonic() < start_time + LIFETIME_S + 3:
            received_ids += [message[0] for message in receiver.drain_inbox(sender, "logs", timeout_s=0.2)]
        states = [sender.get_message_state(receiver, "logs", message_id)["state"] for message_id in confirmed_ids]
        print(f"{len(received_ids)} of {len(confirmed_ids)} arrived in {time.monotonic() - start_time:.1f} s; {states}")
    return (
        []
        if received_ids == confirmed_ids
        else [
            f"{len(confirmed_ids) - len(received_ids)} of {len(confirmed_ids)} "
            f"confirmed messages expired on an idle link"
        ]
    )


run_test(test_bulk_after_jitter_rise)
