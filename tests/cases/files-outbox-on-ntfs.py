#!/usr/bin/env python3
"""Promise (docs/files.md): a file in the outbox arrives once, leaves the outbox, and is deleted. Requires ntfs-3g.

Fault: the outbox is on a FUSE file system that answers RENAME_NOREPLACE with EINVAL. With --control it is on ext4.
"""

import subprocess

from lib.harness import run_command, run_test, wait_until
from lib_files import IS_CONTROL, get_inbox, get_outbox, list_files, start_star, write_file


def test_fuse_outbox():
    with start_star() as (fleet, sender, receiver):
        root, image = get_outbox(sender, receiver).parent, sender.directory / "ntfs.img"
        sender.kill_daemon()
        if not IS_CONTROL:
            run_command("truncate", "--size", "64M", image)
            run_command("mkntfs", "--force", "--quick", image)
            run_command("ntfs-3g", image, root)
        try:
            sender.bulk_options["keep_sent_s"] = 3
            sender.start_daemon()
            write_file(get_outbox(sender, receiver) / "flight.log", b"record\n" * 10000)
            wait_status = subprocess.run(sender.get_cli_command("wait", "--bulk", "--timeout", 20)).returncode
            violations = [f"wait --bulk exited with {wait_status}"] * (wait_status != 0)
            if not wait_until(lambda: not list_files(root), 30):
                violations.append(f"the outbox still has {list_files(root)}")
            names = [path.name for path in list_files(get_inbox(receiver, sender))]
            return violations + [f"the inbox has {names}"] * (names != ["flight.log"])
        finally:
            sender.kill_daemon()
            if not IS_CONTROL:
                run_command("umount", root)


run_test(test_fuse_outbox)
