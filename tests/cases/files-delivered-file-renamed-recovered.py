#!/usr/bin/env python3
"""Promise: a changed outbox file keeps its name, unless the name is in use again or the daemon crashes.

Fault: none. A log is hard-linked into the outbox. Just after the daemon has staged the link, the logger opens the
original, and appends a line 2 s later. The file arrives as recovered-HASH. With --control the logger opens it 3 s
later.
"""

import os
import time

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, get_inbox, get_outbox, list_files, start_star, write_file


def test_writer_of_staged_file():
    with start_star() as (fleet, sender, receiver):
        source, link = write_file(sender.disk / "gps.log", b"first\n"), get_outbox(sender, receiver) / "gps.log"
        os.link(source, link)
        wait_until(lambda: not link.exists(), 20, "the confirmation")
        time.sleep(3 if IS_CONTROL else 0.2)
        with open(source, "ab") as log:
            time.sleep(2)
            log.write(b"second\n")
        wait_until(lambda: not list_files(link.parent), 80, "an empty outbox")
        names = [path.name for path in list_files(get_inbox(receiver, sender))]
        return [f"the inbox has {names}"] if any(not name.startswith("gps.") for name in names) else []


run_test(test_writer_of_staged_file)
