#!/usr/bin/env python3
"""Promise (`kestrel wait --help`): --bulk waits "until the stored messages and the files are delivered".

Fault: none. `kestrel wait --bulk` runs while an outbox file, and then a `kestrel send`, crosses a 4 Mbit/s link. It
prints "ready" at once, because the daemon has no route /v1/files. With --control it runs after the arrival.
"""

import os
import subprocess

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, MIB, SendCommand, get_inbox, get_outbox, get_partial_bytes, start_star, write_file


def test_wait_for_files():
    with start_star(rate_kbit=4000) as (fleet, sender, receiver):

        def check_wait_command(name):
            path = get_inbox(receiver, sender) / name
            wait_until(path.exists if IS_CONTROL else lambda: get_partial_bytes(receiver, sender), 40, "the transfer")
            result = subprocess.run(sender.get_cli_command("wait", "--bulk", "--timeout", 40), capture_output=True)
            is_delivered, size = path.exists(), get_partial_bytes(receiver, sender)
            wait_until(path.exists, 40, f"the arrival of {name}")
            assert result.returncode == 0, result
            return [] if is_delivered else [f"wait --bulk exited with 0 when {name} had {size} of {4 * MIB} bytes"]

        write_file(get_outbox(sender, receiver) / "outbox.log", os.urandom(4 * MIB))
        violations = check_wait_command("outbox.log")
        with SendCommand(sender, receiver, write_file(sender.disk / "sent.log", os.urandom(4 * MIB))):
            return violations + check_wait_command("sent.log")


run_test(test_wait_for_files)
