#!/usr/bin/env python3
"""Promise: `kestrel send` exits with 0 only after the peer has stored every file, under the argument's name.

Fault: none. The argument parser takes a name in square brackets for a list. `kestrel send [draft]` sends the file
`draft` instead and exits with 0, and `[Flight 12]` cannot be sent, even after `--`. With --control the name is
`(draft)`.
"""

import os

from lib.harness import run_test
from lib_files import IS_CONTROL, SendCommand, get_inbox, list_files, start_star, write_file

NAME = "(draft)" if IS_CONTROL else "[draft]"


def test_name_in_brackets():
    with start_star() as (fleet, sender, receiver):
        write_file(fleet.directory / NAME, b"the file to send\n")
        write_file(fleet.directory / "draft", b"another file\n")
        os.chdir(fleet.directory)
        try:
            with SendCommand(sender, receiver, "--timeout", 20, "--", NAME) as command:
                exit_status = command.wait_for_exit(30)
        finally:
            os.chdir("/")
        names = [path.name for path in list_files(get_inbox(receiver, sender))]
        print(f"exit_status={exit_status} inbox_names={names}")
        return [] if names == [NAME] else [f"kestrel send {NAME} delivered {names} with exit status {exit_status}"]


run_test(test_name_in_brackets)
