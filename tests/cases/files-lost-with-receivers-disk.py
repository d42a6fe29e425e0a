#!/usr/bin/env python3
"""Promise (docs/files.md): a file that has left the outbox arrives again at a peer that has lost its disk.

Fault: the receiver returns with an image from before the second file, and then with an empty disk while the sender
reboots. With --control it keeps its disk.
"""

import os

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, get_inbox, get_outbox, list_files, start_star, write_file

FILES = {"early.log": b"early\n", "flight/late.log": os.urandom(3_000_000)}


def test_disk_loss():
    with start_star() as (fleet, sender, receiver):
        outbox, inbox, violations = get_outbox(sender, receiver), get_inbox(receiver, sender), []

        def read_inbox():
            return {str(path.relative_to(inbox)): path.read_bytes() for path in list_files(inbox)}

        def check_recovery(lose_disk, expected_repeats):
            receiver.kill_daemon()
            if not IS_CONTROL:
                lose_disk()
            receiver.start_daemon(is_new_boot=True)
            if not wait_until(lambda: read_inbox() == FILES, 20):
                return violations.append(f"after {lose_disk.__name__} the inbox has {sorted(read_inbox())}")
            repeats = {name for name in FILES if "user.kestrel.possible_repeat" in os.listxattr(inbox / name)}
            if repeats != (set() if IS_CONTROL else expected_repeats):
                violations.append(f"after {lose_disk.__name__} the possible repeats are {sorted(repeats)}")

        for name, content in FILES.items():
            receiver.save_snapshot()
            write_file(outbox / name, content)
            wait_until(lambda: not list_files(outbox), 20, "an empty outbox")
        check_recovery(receiver.restore_snapshot, {"flight/late.log"})
        sender.kill_daemon()
        sender.start_daemon(is_new_boot=True)
        check_recovery(receiver.wipe_disk, set(FILES))
        return violations


run_test(test_disk_loss)
