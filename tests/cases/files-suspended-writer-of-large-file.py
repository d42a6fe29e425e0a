#!/usr/bin/env python3
"""Promise: an outbox file that changes during its deletion is sent again, unless the disk needs its space.

Fault: as in files-suspended-writer-of-other-user, but the file takes 34 MiB, and nothing needs the 18 that are free.
--control uses a file of 4 MiB.
"""

import ctypes
import os
import time

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, MIB, get_inbox, get_outbox, list_files, start_star, write_file

PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, CAP_FOWNER = 24, 1, 3
OTHER_USER = 61001
SUSPENSION_S = 4


def test_suspended_open():
    for capability in (CAP_DAC_OVERRIDE, CAP_FOWNER):
        assert ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, capability, 0, 0, 0) == 0, "cannot drop a capability"
    with start_star(disk_mib=64) as (fleet, sender, receiver):
        outbox, inbox = get_outbox(sender, receiver), get_inbox(receiver, sender)
        path = write_file(outbox / "events.log", os.urandom((4 if IS_CONTROL else 34) * MIB))
        os.chown(path, OTHER_USER, OTHER_USER)
        descriptor = os.open(path, os.O_PATH)
        assert wait_until(lambda: not list_files(outbox), 60), "the file was not sent"
        for entry in list_files(inbox):
            entry.unlink()
        time.sleep(SUSPENSION_S)
        with open(f"/proc/self/fd/{descriptor}", "ab") as log_file:
            log_file.write(b"second\n")
        os.close(descriptor)
        has_arrived = wait_until(lambda: any(e.read_bytes().endswith(b"second\n") for e in list_files(inbox)), 30)
        return [] if has_arrived else ["the appended line went to a deleted file"]


run_test(test_suspended_open)
