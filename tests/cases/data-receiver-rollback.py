#!/usr/bin/env python3
"""Counts acknowledged messages that a rolled-back receiver returns again, for each condition of the sender.

docs/bulk.md admits the repeats for an absent or silent sender. P3 ("exactly once") does not.
"""

import subprocess
import time

from lib.harness import run_test, start_pair, wait_until

MESSAGE_COUNT = 20


def apply_condition(condition, fleet, sender, receiver):
    if condition == "partitioned":
        fleet.set_link("mesh", sender, receiver, is_cut=True)
    elif condition == "write_errors":
        sender.set_io_errors(write_count=10**9)
        sender.post_message(receiver, "other", b"x")
    elif condition == "disk_full":
        for _ in range(3):
            subprocess.run(f"cat /dev/zero >> {sender.disk}/filler", shell=True, capture_output=True)
            sender.post_message(receiver, "other", b"x")
            time.sleep(1)
    elif condition == "read_only_mount":
        sender.kill_daemon()
        subprocess.run(["mount", "-o", "remount,ro", sender.disk], check=True)
        print("daemon runs on a read-only mount:", sender.start_daemon(), sender.log_path.read_text().splitlines()[-1])


def test_rollback():
    violations = []
    for condition in ("healthy", "partitioned", "disk_full", "write_errors", "read_only_mount"):
        with start_pair() as (fleet, sender, receiver):
            last_id = [sender.post_message(receiver, "logs", b"%d" % index)[1] for index in range(MESSAGE_COUNT)][-1]
            wait_until(
                lambda: sender.get_message_state(receiver, "logs", last_id)["state"] == "delivered", 10, "delivery"
            )
            receiver.save_snapshot()
            assert len(receiver.drain_inbox(sender, "logs", timeout_s=0.5)) == MESSAGE_COUNT
            wait_until(
                lambda: sender.get_message_state(receiver, "logs", last_id)["acknowledged"], 10, "acknowledgement"
            )
            receiver.kill_daemon()
            receiver.restore_snapshot()
            apply_condition(condition, fleet, sender, receiver)
            receiver.start_daemon(is_new_boot=True)
            start_time = time.monotonic()
            status = receiver.send_request("GET", "/v1/inbox/sender/logs?timeout_ms=36000", timeout_s=40)[0]
            elapsed_s = time.monotonic() - start_time
            repeat_count = len(receiver.drain_inbox(sender, "logs", timeout_s=0.5))
            print(f"sender {condition}: status {status} after {elapsed_s:.1f} s, {repeat_count} repeats")
            if repeat_count:
                violations.append(
                    f"sender {condition}: {repeat_count} acknowledged messages returned after {elapsed_s:.1f} s"
                )
    return violations


run_test(test_rollback)
