#!/usr/bin/env python3
"""Promise: a transfer continues by itself after restarts, and a file that changed is sent from its start.

Fault: the sender is killed at 60% of an outbox file, and one line is appended to the file before it restarts. The
new version has another id. The receiver keeps the old unfinished file, which no sender will ever continue, and
counts it against the free space. The file, which fits the empty inbox, then waits without end. With --control no
line is appended.
"""

import os

from lib.harness import run_command, run_test, wait_until
from lib_files import (
    IS_CONTROL,
    MIB,
    get_inbox,
    get_outbox,
    get_partial_bytes,
    get_partial_sizes,
    list_files,
    print_log_lines,
    start_star,
    write_file,
)

FILE_BYTES, INBOX_BYTES = 60 * MIB, 90 * MIB
TIMEOUT_S = 60


def mount_inbox(fleet, sender, receiver):
    inbox_directory = receiver.directory / "inbox"
    inbox_directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", f"size={INBOX_BYTES}", "tmpfs", inbox_directory)
    receiver.bulk_options["inbox_directory"] = str(inbox_directory)


# max_bytes limits the window to 4 MiB, so that a small file is still unfinished when the queued requests have arrived.
def test_change_during_restart():
    with start_star(
        disk_mib=512, prepare_nodes=mount_inbox, rate_kbit=100_000, bulk_options={"max_bytes": 16 * MIB}
    ) as (fleet, sender, receiver):
        path = write_file(get_outbox(sender, receiver) / "sensor.log", os.urandom(FILE_BYTES))
        wait_until(lambda: get_partial_bytes(receiver, sender) > 0.6 * FILE_BYTES, 40, "60% of the file")
        sender.kill_daemon()
        if not IS_CONTROL:
            with open(path, "ab") as log_file:
                log_file.write(b"restarted\n")
        assert sender.start_daemon(), "the sender did not restart"
        expected_size = path.stat().st_size
        has_arrived = wait_until(
            lambda: any(entry.stat().st_size == expected_size for entry in list_files(get_inbox(receiver, sender))),
            TIMEOUT_S,
        )
        print(
            f"inbox_file_count={len(list_files(get_inbox(receiver, sender)))}",
            f"partial_sizes={get_partial_sizes(receiver, sender)}",
        )
        print_log_lines(sender, "files:")
        return (
            []
            if has_arrived
            else [
                f"a file of {FILE_BYTES // MIB} MiB did not arrive in an empty inbox of "
                f"{INBOX_BYTES // MIB} MiB within {TIMEOUT_S} s"
            ]
        )


run_test(test_change_during_restart)
