#!/usr/bin/env python3
"""Promise: `kestrel send` exits with 0 only when the peer has every file, and with 1 if a file changed.

Fault: a log grows while the command waits through an outage. The command has already read the file's last byte and does
not examine the file again, so it reports `delivered` and exits with 0, although the peer lacks the appended lines.
`kestrel send FILE && rm FILE` loses them. With --control the file does not change.
"""

import os

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, SendCommand, get_inbox, list_files, start_star, write_file


def test_append_during_outage():
    with start_star() as (fleet, sender, receiver):
        path = write_file(fleet.directory / "events.log", os.urandom(2000))
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        with SendCommand(sender, receiver, path) as command:
            wait_until(lambda: len(command.get_events("progress")) >= 2, 10, "two progress events")
            if not IS_CONTROL:
                with open(path, "ab") as log_file:
                    log_file.write(os.urandom(1000))
            wait_until(lambda: len(command.get_events("progress")) >= 5 or command.process.poll() is not None, 10)
            fleet.set_link("mesh", sender, receiver, is_cut=False)
            exit_status = command.wait_for_exit(40)
        assert exit_status is not None, "kestrel send did not exit"
        contents = [entry.read_bytes() for entry in list_files(get_inbox(receiver, sender))]
        print(
            f"exit_status={exit_status} source_size={path.stat().st_size} inbox_sizes={list(map(len, contents))}",
            command.get_events("file"),
        )
        return (
            ["exit status 0, but no inbox file equals the source"]
            if exit_status == 0 and path.read_bytes() not in contents
            else []
        )


run_test(test_append_during_outage)
