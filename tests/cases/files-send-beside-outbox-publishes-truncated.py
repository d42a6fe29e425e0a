#!/usr/bin/env python3
"""Promise: a file appears in the inbox only after its SHA-256 has been verified.

Trigger: `kestrel send` starts on a hard link of a file of which the outbox has sent half. Both derive one version id.
With --control the command sends a copy of the file.
"""

import os
import shutil

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, SendCommand, get_inbox, get_outbox, get_partial_bytes, list_files, start_star

FILE_BYTES = 6_000_000


def test_two_senders():
    with start_star(rate_kbit=8000) as (fleet, sender, receiver):
        content, source = os.urandom(FILE_BYTES), sender.disk / "flight.log"
        source.write_bytes(content)
        outbox_path = get_outbox(sender, receiver) / source.name
        (shutil.copy2 if IS_CONTROL else os.link)(source, outbox_path)
        wait_until(lambda: get_partial_bytes(receiver, sender) > FILE_BYTES / 2, 30, "half of the outbox's transfer")
        with SendCommand(sender, receiver, source) as command:
            exit_status = command.wait_for_exit(60)
        wait_until(lambda: not outbox_path.exists(), 30, "the removal from the outbox")
        paths = list_files(get_inbox(receiver, sender))
        assert paths, "no file arrived"
        violations = [f"kestrel send exited with {exit_status}"] * (exit_status != 0)
        return violations + [
            f"{path.name} has {path.stat().st_size} bytes, expected {FILE_BYTES}"
            for path in paths
            if path.read_bytes() != content
        ]


run_test(test_two_senders)
