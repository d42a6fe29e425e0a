#!/usr/bin/env python3
"""One `kestrel bulk retry` must keep the order of a stream's expired messages, also if the sender restarted between
them.
"""

import subprocess
import time

from lib.harness import run_test, start_pair

RUN_COUNT, MESSAGES_PER_RUN = 6, 2
LIFETIME_S = 4


def test_retry_order():
    with start_pair(lifetime_s=LIFETIME_S) as (fleet, sender, receiver):
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        for index in range(RUN_COUNT * MESSAGES_PER_RUN):
            if index and index % MESSAGES_PER_RUN == 0:
                sender.kill_daemon()
                sender.start_daemon()
            assert sender.post_message(receiver, "orders", b"%d" % index)[0] == 201
        time.sleep(LIFETIME_S + 1.5)
        subprocess.run(sender.get_cli_command("bulk", "retry", "receiver"), check=True)
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        messages = receiver.drain_inbox(sender, "orders", timeout_s=5)
        print([message_id for message_id, _, _ in messages])
        indexes, expected = [int(payload) for _, payload, _ in messages], list(range(RUN_COUNT * MESSAGES_PER_RUN))
        return [] if indexes == expected else [f"read {indexes}, expected {expected}"]


run_test(test_retry_order)
