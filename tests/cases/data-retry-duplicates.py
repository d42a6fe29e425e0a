#!/usr/bin/env python3
"""One retry, made before the sender's snapshot, must not deliver a message twice after the rollback.

docs/bulk.md: "a retry never makes a duplicate", and a message "repeats only if it is retried both before and after".
"""

import time

from lib.harness import run_test, start_pair

MESSAGE_COUNT = 10
LIFETIME_S = 4


def test_pending_retry():
    with start_pair(lifetime_s=LIFETIME_S) as (fleet, sender, receiver):
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        for index in range(MESSAGE_COUNT):
            assert sender.post_message(receiver, "orders", b"%d" % index)[0] == 201
        time.sleep(LIFETIME_S + 1.5)
        assert sender.request_json("POST", "/v1/bulk/retry") == (200, {"count": MESSAGE_COUNT})
        sender.save_snapshot()
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        first_ids = [message_id for message_id, _, _ in receiver.drain_inbox(sender, "orders", timeout_s=4)]
        assert len(first_ids) == MESSAGE_COUNT, first_ids
        sender.kill_daemon()
        sender.restore_snapshot()
        sender.start_daemon(is_new_boot=True)
        second_ids = [message_id for message_id, _, _ in receiver.drain_inbox(sender, "orders", timeout_s=4)]
        if not second_ids:
            return []
        return [
            f"{len(second_ids)} of {MESSAGE_COUNT} acknowledged messages were returned "
            f"again; same ids: {second_ids == first_ids}"
        ]


run_test(test_pending_retry)
