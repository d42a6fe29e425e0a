#!/usr/bin/env python3
"""Promise (docs/files.md): "A file that an outbox offers again is a possible repeat", and has an extended attribute.

Fault: the receiver confirms a file, its application takes it, and its disk is wiped before the sender's release. The
sender keeps no files, and restarts while it sends this one again. --control leaves out that restart.
"""

import os

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, MIB, get_inbox, get_outbox, get_partial_bytes, start_star, write_file


def test_restart_during_repeat():
    with start_star(bulk_options={"keep_sent_s": 0}, delay_ms=200, rate_kbit=8000) as (fleet, sender, receiver):
        source = write_file(get_outbox(sender, receiver) / "order.bin", os.urandom(2 * MIB))
        target = get_inbox(receiver, sender) / "order.bin"
        wait_until(lambda: not source.exists(), 60, "the confirmation")
        receiver.kill_daemon()
        receiver.wipe_disk()
        receiver.start_daemon(is_new_boot=True)
        wait_until(lambda: get_partial_bytes(receiver, sender) > 0, 60, "the second transfer")
        if not IS_CONTROL:
            sender.kill_daemon()
            sender.start_daemon()
        wait_until(target.exists, 60, "the second arrival")
        return [] if "user.kestrel.possible_repeat" in os.listxattr(target) else ["the second copy has no mark"]


run_test(test_restart_during_repeat)
