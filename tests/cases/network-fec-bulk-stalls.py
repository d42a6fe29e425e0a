#!/usr/bin/env python3
"""Promise: confirmed bulk arrives within its lifetime, under any of the four policies.

Fault: with `[class.bulk] policy = "fec"`, 0.7 s bursts of 60% loss leave many blocks incomplete at once. The
receiver holds at most 384 equations and evicts parity that it has acknowledged. The sender counts those blocks as
arrived, and the bulk channel never skips a gap, so no later message arrives even on a lossless link. With
--control, the policy is `stripe`.
"""

import os
import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet

LIFETIME_S, MESSAGE_COUNT, BURST_COUNT = 85, 90, 14
DELAY_MS, BASE_LOSS, BURST_LOSS = 50, 0.1, 0.6


def test_bulk_after_loss_bursts():
    with NetworkFleet(["engine", "post"]) as fleet:
        sender, receiver = fleet.nodes.values()
        fleet.add_all_peerings()
        fleet.set_link("mesh", sender, receiver, delay_ms=DELAY_MS, loss=BASE_LOSS, rate_kbit=50000)
        for node in (sender, receiver):
            node.bulk_options["lifetime_s"] = LIFETIME_S
            node.extra_config = f'[class.bulk]\npolicy = "{"stripe" if IS_CONTROL else "fec"}"\n'
        fleet.start_daemons()
        sender.wait_for_peer(receiver)
        time.sleep(3)
        results = [sender.post_message(receiver, "logs", os.urandom(1_000_000)) for _ in range(MESSAGE_COUNT)]
        expiry_time = time.monotonic() + LIFETIME_S
        confirmed_ids = [message_id for status, message_id in results if status == 201]
        if not confirmed_ids:
            raise RuntimeError(f"no message was confirmed: {results}")
        for _ in range(BURST_COUNT):
            for loss, duration_s in ((BASE_LOSS, 1), (BURST_LOSS, 0.7)):
                fleet.set_link("mesh", sender, receiver, loss=loss)
                time.sleep(duration_s)
        fleet.set_link("mesh", sender, receiver, loss=0)
        lossless_time = time.monotonic()
        time.sleep(5)
        status, _ = sender.post_message(receiver, "orders", b"hold position")
        received_ids = []
        while len(received_ids) < len(confirmed_ids) and time.monotonic() < expiry_time + 2:
            received_ids += [message[0] for message in receiver.drain_inbox(sender, "logs", timeout_s=0.2)]
        order_count = len(receiver.drain_inbox(sender, "orders"))
        states = [sender.get_message_state(receiver, "logs", message_id)["state"] for message_id in confirmed_ids]
        print(
            f"{len(received_ids)} of {len(confirmed_ids)} arrived, {states.count('expired')} expired;",
            f"later message on another stream: POST {status}, {order_count} "
            f"arrived; paths {sender.list_paths(receiver)}",
        )
        print(
            "segments acknowledged:",
            sender.get_peer_status(receiver)["classes"]["bulk"]["acknowledged_packets"],
            "delivered:",
            receiver.get_peer_status(sender)["classes"]["bulk"]["delivered_packets"],
        )
    return (
        []
        if received_ids == confirmed_ids
        else [
            f"{len(confirmed_ids) - len(received_ids)} of {len(confirmed_ids)} "
            f"confirmed messages never arrived, although the "
            f"link was lossless for the last {expiry_time - lossless_time:.0f} s of their lifetime"
        ]
    )


run_test(test_bulk_after_loss_bursts)
