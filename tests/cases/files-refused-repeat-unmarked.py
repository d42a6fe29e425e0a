#!/usr/bin/env python3
"""Promise (docs/files.md): "A file that an outbox offers again is a possible repeat", and has an extended attribute.

Fault: the wiped receiver refuses the repeat, because a symbolic link has the name of its directory. The link is then
deleted, and the sender restarts, which saves the minute until its next attempt. --control creates no link.
"""

import os

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, get_inbox, get_outbox, start_star, write_file


def test_refused_repeat():
    with start_star() as (fleet, sender, receiver):
        source = write_file(get_outbox(sender, receiver) / "orders/1", b"drop water")
        target = get_inbox(receiver, sender) / "orders/1"
        wait_until(lambda: sender.request_json("GET", "/v1/files")[1]["kept_count"] == 1, 30, "a kept file")
        receiver.kill_daemon()
        receiver.wipe_disk()
        if not IS_CONTROL:
            get_inbox(receiver, sender).mkdir(parents=True)
            target.parent.symlink_to("archive")
        receiver.start_daemon(is_new_boot=True)
        if not IS_CONTROL:
            wait_until(source.exists, 30, "the file's return to the outbox")
            target.parent.unlink()
            sender.kill_daemon()
            sender.start_daemon()
        wait_until(target.exists, 30, "the second arrival")
        return [] if "user.kestrel.possible_repeat" in os.listxattr(target) else ["the second copy has no mark"]


run_test(test_refused_repeat)
