#!/usr/bin/env python3
"""Promise: every file below OUTBOX/PEER/ is sent; a failed file is only logged and tried again.

Fault: one outbox directory has 4,200 files that the peer refuses, because its inbox has a link with that directory's
name. Failed files count toward the 4,096 files in progress, and each retry takes the same ones, so the scan never
reaches a new, valid file. With --control the directory has 3,000 files.
"""

import os
import time

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, get_inbox, get_outbox, print_log_lines, start_star, write_file

REFUSED_COUNT = 3000 if IS_CONTROL else 4200
NEW_FILE_COUNT = 300  # The scan follows the hash order of the directory, so only some come after the refused files.
TIMEOUT_S = 80  # Longer than the retry interval of 60 s.


def test_new_files_behind_refused_files():
    with start_star(disk_mib=1024) as (fleet, sender, receiver):
        outbox, inbox = get_outbox(sender, receiver), get_inbox(receiver, sender)
        inbox.mkdir(parents=True)
        (inbox / "photos").symlink_to("missing")
        (outbox / ".photos").mkdir()
        for index in range(REFUSED_COUNT):
            (outbox / ".photos" / f"{index}.jpg").write_bytes(os.urandom(100))
        time.sleep(1)
        (outbox / ".photos").rename(outbox / "photos")
        wait_until(lambda: "stays in the outbox" in sender.log_path.read_text(), 15, "the first refusal")
        time.sleep(5)
        names = [write_file(outbox / f"report-{index}.txt", b"report\n").name for index in range(NEW_FILE_COUNT)]
        wait_until(lambda: all((inbox / name).exists() for name in names), TIMEOUT_S)
        unsent_names = [name for name in names if not (inbox / name).exists()]
        print_log_lines(sender, "files:")
        return (
            [f"{len(unsent_names)} of {NEW_FILE_COUNT} valid files were not sent in {TIMEOUT_S} s"]
            if unsent_names
            else []
        )


run_test(test_new_files_behind_refused_files)
