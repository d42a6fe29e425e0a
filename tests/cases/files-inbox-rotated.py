#!/usr/bin/env python3
"""Promise: a confirmed file appears as INBOX/PEER/NAME.

Fault: a job empties the inbox by renaming it, and keeps INBOX/.kestrel as the manual asks, by moving it into the
new inbox. The daemon identifies the inbox only by .kestrel, so it publishes every later file into the archived
directory and `kestrel send` exits with 0. With --control the job does not keep .kestrel.
"""

from pathlib import Path

from lib.harness import run_test
from lib_files import IS_CONTROL, SendCommand, get_inbox, list_files, start_star, write_file


def test_inbox_rotation():
    with start_star() as (fleet, sender, receiver):
        with SendCommand(sender, receiver, write_file(fleet.directory / "monday.log", b"monday\n")) as command:
            assert command.wait_for_exit(20) == 0, command.events
        inbox_directory, archive_directory = Path(receiver.bulk_options["inbox_directory"]), receiver.disk / "archive"
        inbox_directory.rename(archive_directory)
        inbox_directory.mkdir()
        if not IS_CONTROL:
            (archive_directory / ".kestrel").rename(inbox_directory / ".kestrel")
        with SendCommand(sender, receiver, write_file(fleet.directory / "tuesday.log", b"tuesday\n")) as command:
            exit_status = command.wait_for_exit(20)
        locations = [
            str(path.relative_to(receiver.disk)) for path in list_files(receiver.disk) if path.name == "tuesday.log"
        ]
        print(f"exit_status={exit_status} locations={locations}")
        return (
            []
            if (get_inbox(receiver, sender) / "tuesday.log").exists()
            else [f"exit status {exit_status}, but the file is not in the inbox"]
        )


run_test(test_inbox_rotation)
