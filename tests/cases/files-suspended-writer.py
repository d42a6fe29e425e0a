#!/usr/bin/env python3
"""Promise: an outbox file that changes during its deletion is sent again.

Fault: a writer's `open` has resolved the file's name, and is suspended before it takes write access until the
daemon has deleted the file, or for 20 s. A test cannot stop a process there, so this one holds the name with
O_PATH, which no lease reveals either, and reopens it. With --control the writer continues as soon as the name is
gone.
"""

import os

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, get_inbox, get_outbox, list_files, start_star, write_file


def test_suspended_open():
    with start_star() as (fleet, sender, receiver):
        outbox = get_outbox(sender, receiver)
        path = write_file(outbox / "events.log", b"first\n")
        descriptor = os.open(path, os.O_PATH)
        wait_until(lambda: not path.exists(), 20, "the rename")
        if not IS_CONTROL:
            wait_until(lambda: not list_files(outbox), 20)
        with open(f"/proc/self/fd/{descriptor}", "ab") as log_file:
            log_file.write(b"second\n")
        os.close(descriptor)
        inbox = get_inbox(receiver, sender)
        has_arrived = wait_until(lambda: any(b"second" in entry.read_bytes() for entry in list_files(inbox)), 10)
        return [] if has_arrived else ["the appended line went to a deleted file"]


run_test(test_suspended_open)
