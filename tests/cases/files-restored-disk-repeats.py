#!/usr/bin/env python3
"""Promise (docs/files.md): "The file appears once", also after a wipe or with an old copy of the sender's disk.

Fault: OUTBOX/PEER is a disk of its own, which is mounted after the daemon's start. It returns with an old copy, whose
files have all been delivered. Each arrives a second time. --control mounts the disk before the start.
"""

import os
import subprocess
import time

from lib.harness import run_command, run_test, wait_until
from lib_files import IS_CONTROL, get_inbox, get_outbox, list_files, start_star, write_file

FILE_COUNT = 5


def test_restored_disk():
    with start_star() as (fleet, sender, receiver):
        outbox, inbox = get_outbox(sender, receiver), get_inbox(receiver, sender)
        image, old_image = sender.directory / "outbox.img", sender.directory / "old.img"
        wait_command = sender.get_cli_command("wait", "--all", "--bulk", "--timeout", "25")
        sender.kill_daemon()
        run_command("truncate", "--size", "32M", image)
        run_command("mkfs.ext4", "-q", "-I", "256", image)
        run_command("mount", "-o", "loop", image, outbox)
        for index in range(FILE_COUNT):
            write_file(outbox / f"{index}.log", os.urandom(100))
        run_command("umount", outbox)
        run_command("cp", image, old_image)
        run_command("mount", "-o", "loop", image, outbox)
        sender.start_daemon()
        wait_until(lambda: len(list_files(inbox)) == FILE_COUNT and not any(outbox.glob("*.log")), 20, "delivery")
        subprocess.run(wait_command, check=True)
        sender.kill_daemon()
        run_command("umount", outbox)

        if IS_CONTROL:
            run_command("mount", "-o", "loop", old_image, outbox)
        sender.start_daemon()
        if not IS_CONTROL:
            time.sleep(2)
            run_command("mount", "-o", "loop", old_image, outbox)
        subprocess.run(wait_command, check=True)
        names = [path.name for path in list_files(inbox)]
        return [] if len(names) == FILE_COUNT else [f"{FILE_COUNT} files were sent, and the inbox has {names}"]


run_test(test_restored_disk)
