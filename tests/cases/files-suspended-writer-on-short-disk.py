#!/usr/bin/env python3
"""Promise: an outbox file that changes during its deletion is sent again.

Fault: as in files-suspended-writer-of-other-user, but the disk has 4 of 64 MiB free, so the file of 6 bytes is not
kept. --control leaves the disk empty.
"""

import ctypes
import os

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, MIB, get_inbox, get_outbox, list_files, start_star, write_file

PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, CAP_FOWNER = 24, 1, 3
OTHER_USER = 61001


def test_suspended_open():
    for capability in (CAP_DAC_OVERRIDE, CAP_FOWNER):
        assert ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, capability, 0, 0, 0) == 0, "cannot drop a capability"
    with start_star(disk_mib=64) as (fleet, sender, receiver):
        outbox = get_outbox(sender, receiver)
        status = os.statvfs(sender.disk)
        if not IS_CONTROL:
            write_file(sender.disk / "recording", bytes(status.f_bavail * status.f_frsize - 4 * MIB))
        path = write_file(outbox / "events.log", b"first\n")
        os.chown(path, OTHER_USER, OTHER_USER)
        descriptor = os.open(path, os.O_PATH)
        wait_until(lambda: not path.exists(), 20, "the rename")
        wait_until(lambda: not list_files(outbox), 20)
        with open(f"/proc/self/fd/{descriptor}", "ab") as log_file:
            log_file.write(b"second\n")
        os.close(descriptor)
        inbox = get_inbox(receiver, sender)
        has_arrived = wait_until(lambda: any(b"second" in entry.read_bytes() for entry in list_files(inbox)), 10)
        return [] if has_arrived else ["the appended line went to a deleted file"]


run_test(test_suspended_open)
