#!/usr/bin/env python3
"""Promise: a node with a full outbox can still receive, so backlogs are forwarded after an outage.

Fault: the outbox leaves room for the inbox only below max_bytes, not on the file system. With the default max_bytes
(10 GB) on a smaller disk, two nodes that post until 507 during an outage can never receive from each other. Every
confirmed message waits on a healthy link until it expires. With --control max_bytes is the limit instead of the disk.
"""

import os
import time

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, MIB, get_bulk_status, get_message_count, start_star

DISK_MIB = 128
TIMEOUT_S = 45


def post_until_full(source, destination):
    """Returns the number of confirmed messages. Stops after status 507 has lasted 3 s."""
    confirmed_count, confirmation_time = 0, time.monotonic()
    while time.monotonic() - confirmation_time < 3:
        status, _ = source.post_message(destination, "logs", os.urandom(MIB))
        assert status in (201, 507), f"expected status 201 or 507, got {status}"
        if status == 201:
            confirmed_count, confirmation_time = confirmed_count + 1, time.monotonic()
        else:
            time.sleep(0.2)
    return confirmed_count


def test_two_full_outboxes():
    options = {"max_bytes": 64 * MIB} if IS_CONTROL else {}
    with start_star(disk_mib=DISK_MIB, sender_options=options, receiver_options=options) as (fleet, [first], second):
        fleet.set_link("mesh", first, second, is_cut=True)
        confirmed_count = post_until_full(first, second) + post_until_full(second, first)
        fleet.set_link("mesh", first, second, is_cut=False)
        first.wait_for_peer(second)
        received_ids = []

        def read_inboxes():
            for source, destination in ((first, second), (second, first)):
                received_ids.extend(message[0] for message in destination.drain_inbox(source, "logs", timeout_s=0))
            return len(received_ids) >= 10

        if wait_until(read_inboxes, TIMEOUT_S):
            return []
        for node in (first, second):
            print(
                node.name,
                "stored:",
                get_message_count(node, "stored"),
                "available:",
                get_bulk_status(node)["available"],
            )
        return [f"{len(received_ids)} of {confirmed_count} confirmed messages arrived in {TIMEOUT_S} s at 50 Mbit/s"]


run_test(test_two_full_outboxes)
