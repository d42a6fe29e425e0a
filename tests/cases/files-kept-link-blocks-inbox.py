#!/usr/bin/env python3
"""Promise (docs/files.md): kept files "yield to a file that the node's own inbox waits for".

Fault: a recording is hard-linked into the outbox, and its first name is deleted after the delivery. The kept link then
holds its space. With --control the recording is moved into the outbox.
"""

import os

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, MIB, get_inbox, get_outbox, list_files, start_star, write_file

FILE_BYTES = 30 * MIB


def test_deleted_link():
    with start_star(disk_mib=128, rate_kbit=400_000, delay_ms=1) as (fleet, sender, receiver):
        outbox = get_outbox(sender, receiver)
        recording = write_file(sender.disk / "recording", os.urandom(FILE_BYTES))
        (os.rename if IS_CONTROL else os.link)(recording, outbox / "recording")
        wait_until(lambda: not list_files(outbox), 40, "an empty outbox")
        recording.unlink(missing_ok=True)
        (get_inbox(receiver, sender) / "recording").unlink()
        status = os.statvfs(sender.disk)
        write_file(get_outbox(receiver, sender) / "map", os.urandom(status.f_bavail * status.f_frsize + MIB))
        has_arrived = wait_until((get_inbox(sender, receiver) / "map").exists, 40)
        return [] if has_arrived else [f"the inbox has no space: {receiver.request_json('GET', '/v1/files')[1]}"]


run_test(test_deleted_link)
