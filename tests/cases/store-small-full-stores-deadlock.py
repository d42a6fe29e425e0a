#!/usr/bin/env python3
"""A node with a full outbox must still receive, so that two full nodes can empty each other's outboxes.

Both nodes have bulk.max_bytes = 10,000,000. During an outage each posts a message of 4 MiB and one of 3 MB for the
other, and may refuse the second. The link then returns, and both readers wait. --control posts the messages of only
one node.
"""

import sys
import time

from lib.harness import run_test, start_pair

LIFETIME_S, MESSAGE_SIZES = 20, (4 << 20, 3_000_000)


def check_delivery():
    with start_pair(max_bytes=10_000_000, lifetime_s=LIFETIME_S) as (fleet, first, second):
        fleet.set_link("mesh", first, second, is_cut=True)
        time.sleep(3)
        pairs = [(first, second)] if "--control" in sys.argv else [(first, second), (second, first)]
        message_ids = {}
        for sender, receiver in pairs:
            for size in MESSAGE_SIZES:
                status, message_id = sender.post_message(receiver, "logs", bytes(size))
                is_refused = status == 507 and size != MESSAGE_SIZES[0]
                assert status == 201 or is_refused, f"POST of {size} bytes returned {status}"
                if not is_refused:
                    message_ids[sender, receiver, size] = message_id
        fleet.set_link("mesh", first, second, is_cut=False)
        read_ids = {
            message[0]
            for sender, receiver in pairs
            for message in receiver.drain_inbox(sender, "logs", LIFETIME_S / 2 + 1)
        }
        return [
            f"{size} bytes from {sender.name} were not read, and are "
            f"{sender.get_message_state(receiver, 'logs', message_id)['state']}"
            for (sender, receiver, size), message_id in message_ids.items()
            if message_id not in read_ids
        ]


run_test(check_delivery)
