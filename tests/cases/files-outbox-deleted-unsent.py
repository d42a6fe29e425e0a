#!/usr/bin/env python3
"""Promise (docs/files.md, Receive): every file from an outbox adds a file, and is deleted only after that.

Fault: none; the link has a satellite's delay. plan.txt is replaced in the outbox after its publication and before its
confirmation, so its ledger entry is never released. When it is later put in the outbox again with `cp -p`, the daemon
deletes it and nothing arrives. With --control the replacement follows the confirmation.
"""

import shutil
import time

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, get_inbox, get_outbox, list_files, print_log_lines, start_star, write_file


def test_unreleased_entry():
    with start_star(delay_ms=300, rate_kbit=2000) as (fleet, sender, receiver):
        outbox, inbox, received = get_outbox(sender, receiver), get_inbox(receiver, sender), []
        first = write_file(sender.disk / "plan-a", b"hold the north ridge\n")
        second = write_file(sender.disk / "plan-b", b"advance into the south canyon\n")

        def add_file(source):
            shutil.copy2(source, outbox / ".new")
            (outbox / ".new").rename(outbox / "plan.txt")

        def consume_files():
            paths = list_files(inbox)
            for path in paths:
                received.append(path.read_bytes())
                path.unlink()
            return paths

        def wait_for_empty_outbox():
            wait_until(lambda: not list_files(outbox), 30, "an empty outbox")

        add_file(first)
        wait_until(consume_files, 30, "the first file")
        if IS_CONTROL:
            wait_for_empty_outbox()
        add_file(second)
        is_late = any(outbox.glob(".kestrel-sent-*"))
        assert not is_late, "the confirmation arrived before the replacement"
        wait_until(consume_files, 30, "the second file")
        wait_for_empty_outbox()
        time.sleep(3)
        add_file(first)
        wait_for_empty_outbox()
        wait_until(consume_files, 5)
        print_log_lines(sender, "plan.txt")
        return [] if len(received) == 3 else [f"3 files left the outbox, and the peer got {received}"]


run_test(test_unreleased_entry)
