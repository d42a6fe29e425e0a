#!/usr/bin/env python3
"""Promise: every outbox file is sent, a changed one from its start, and `kestrel send` exits 1 after a change.

Fault: a file is larger than the free space of the inbox, so it waits, as documented. The user replaces it by a small
file of the same name. The sender repeats its query for the old size and never examines the file again: the small file
is not sent, and `kestrel send` does not exit. With --control the small file is the first one with its name.
"""

import os
import time

from lib.harness import run_command, run_test, wait_until
from lib_files import IS_CONTROL, MIB, SendCommand, get_inbox, get_outbox, print_log_lines, start_star, write_file

TIMEOUT_S = 40


def mount_inbox(fleet, sender, receiver):
    inbox_directory = receiver.directory / "inbox"
    inbox_directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", f"size={128 * MIB}", "tmpfs", inbox_directory)
    receiver.bulk_options["inbox_directory"] = str(inbox_directory)


def test_replacement_of_waiting_file():
    with start_star(disk_mib=512, prepare_nodes=mount_inbox) as (fleet, sender, receiver):
        outbox_path, source_path = get_outbox(sender, receiver) / "flight.log", sender.disk / "video.ts"
        if IS_CONTROL:
            write_file(source_path, b"short clip\n")
        else:
            for path in (outbox_path, source_path):
                with open(path, "wb") as large_file:
                    os.posix_fallocate(large_file.fileno(), 0, 200 * MIB)  # A hole would need no space in the inbox.
        with SendCommand(sender, receiver, source_path) as command:
            if not IS_CONTROL:
                wait_until(
                    lambda: "no space" in sender.log_path.read_text() and "no space" in str(command.events),
                    15,
                    "deferral of both files",
                )
                write_file(source_path, b"short clip\n")
            write_file(outbox_path, b"last lines\n")
            deadline = time.monotonic() + TIMEOUT_S
            has_arrived = wait_until((get_inbox(receiver, sender) / outbox_path.name).exists, TIMEOUT_S)
            exit_status = command.wait_for_exit(max(deadline - time.monotonic(), 1))
            print(f"has_arrived={bool(has_arrived)} exit_status={exit_status} last_event={command.get_last_event()}")
        print_log_lines(sender, "files:")
        violations = []
        if not has_arrived:
            violations.append(f"an outbox file of 11 bytes was not sent in {TIMEOUT_S} s")
        if exit_status is None:
            violations.append(f"kestrel send still waits for space {TIMEOUT_S} s after its file shrank to 11 bytes")
        return violations


run_test(test_replacement_of_waiting_file)
