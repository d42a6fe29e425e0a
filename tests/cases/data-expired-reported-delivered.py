#!/usr/bin/env python3
"""After a sender's rollback, a message that never arrived must not be reported as delivered.

The snapshot holds one stored message. It expires in an outage. OUTAGE_COUNT - 1 further outages each expire one
message.
"""

import os
import subprocess
import time

from lib.harness import run_test, start_pair, wait_until

OUTAGE_COUNT = int(os.environ.get("OUTAGE_COUNT", 18))
LIFETIME_S = 2


def test_state_after_rollback():
    with start_pair(lifetime_s=LIFETIME_S) as (fleet, sender, receiver):
        messages, expired_ids = [], []
        for index in range(OUTAGE_COUNT):
            fleet.set_link("mesh", sender, receiver, is_cut=True)
            expired_ids.append(sender.post_message(receiver, "logs", b"expires %d" % index)[1])
            assert expired_ids[-1], "the post was refused"
            if index == 0:
                sender.save_snapshot()
            time.sleep(LIFETIME_S + 0.1)
            fleet.set_link("mesh", sender, receiver, is_cut=False)
            wait_until(
                lambda: not sender.get_message_state(receiver, "logs", expired_ids[-1])["may_have_arrived"],
                20,
                "confirmation of the expiry",
            )
            sender.post_message(receiver, "logs", b"arrives %d" % index)
            messages += wait_until(lambda: receiver.drain_inbox(sender, "logs", timeout_s=0.2), 10, "delivery")
        print("before the rollback:", sender.get_message_state(receiver, "logs", expired_ids[0]))
        sender.kill_daemon()
        sender.restore_snapshot()
        sender.start_daemon(is_new_boot=True)
        messages += receiver.drain_inbox(sender, "logs", timeout_s=4)
        state = sender.get_message_state(receiver, "logs", expired_ids[0])
        print("after the rollback:", state)
        print(
            "retry:",
            subprocess.run(sender.get_cli_command("bulk", "retry", "receiver"), capture_output=True, text=True).stdout,
        )
        messages += receiver.drain_inbox(sender, "logs", timeout_s=2)
        if expired_ids[0] in [message_id for message_id, _, _ in messages]:
            return []
        return [f"message {expired_ids[0]} never arrived and cannot be retried; expected state expired, got {state}"]


run_test(test_state_after_rollback)
