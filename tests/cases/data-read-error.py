#!/usr/bin/env python3
"""One transient EIO from pread on the sender must not lose confirmed messages (docs/bulk.md, Refusals)."""

import os
import subprocess
import time

from lib.harness import run_test, start_pair

MESSAGE_COUNT = 100


def test_single_read_error():
    with start_pair() as (fleet, sender, receiver):
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        receipts = [sender.post_message(receiver, "logs", os.urandom(100_000)) for _ in range(MESSAGE_COUNT)]
        assert all(status == 201 for status, _ in receipts), receipts
        time.sleep(2)
        sender.set_io_errors(read_count=1)
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        received_ids = {message_id for message_id, _, _ in receiver.drain_inbox(sender, "logs", timeout_s=10)}
        assert sender.get_injected_error_count() == 1, "the daemon did not call pread"
        missing_ids = [message_id for _, message_id in receipts if message_id not in received_ids]
        print(*[line for line in sender.log_path.read_text().splitlines() if "store" in line], sep="\n")
        print("store directory:", sorted(os.listdir(sender.disk / "state/bulk")))
        result = subprocess.run(
            sender.get_cli_command("wait", "--bulk", "--timeout", 5), capture_output=True, text=True
        )
        print("kestrel wait --bulk: status", result.returncode, result.stdout, result.stderr)
        if not missing_ids:
            return []
        return [
            f"{len(missing_ids)} of {MESSAGE_COUNT} confirmed messages did not arrive after 1 EIO; state of the "
            f"last: {sender.get_message_state(receiver, 'logs', missing_ids[-1])}"
        ]


run_test(test_single_read_error)
