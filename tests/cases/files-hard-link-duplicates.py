#!/usr/bin/env python3
"""Promise: a file appears in the inbox once, and may be moved or deleted at any time.

Fault: none. One unchanged file is hard-linked into the outbox directories of four peers. The daemon's deletion of one
link updates the change time of the others, so it takes them for changed, gives them new ids and sends them again. A
consumer that removes each file from its inbox gets it several times. With --control the outbox has copies, not links.
"""

import os
import shutil
import time

from lib.harness import run_test
from lib_files import IS_CONTROL, get_inbox, get_outbox, list_files, print_log_lines, start_star

RECEIVER_COUNT = 4


def test_hard_link_fan_out():
    with start_star(RECEIVER_COUNT) as (fleet, sender, *receivers):
        source = sender.disk / "orders.pdf"
        source.write_bytes(os.urandom(100_000))
        for receiver in receivers:
            (shutil.copy if IS_CONTROL else os.link)(source, get_outbox(sender, receiver) / source.name)
        arrival_counts = {receiver.name: 0 for receiver in receivers}
        deadline = time.monotonic() + 12
        while time.monotonic() < deadline:
            for receiver in receivers:
                for path in list_files(get_inbox(receiver, sender)):
                    path.unlink()
                    arrival_counts[receiver.name] += 1
            time.sleep(0.05)
        print(f"arrival_counts={arrival_counts}")
        print_log_lines(sender, "changed")
        return [f"{name} got the unchanged file {count} times" for name, count in arrival_counts.items() if count != 1]


run_test(test_hard_link_fan_out)
