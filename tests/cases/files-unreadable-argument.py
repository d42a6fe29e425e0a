#!/usr/bin/env python3
"""Promise: `kestrel send` exits with 1 if a file could not be read, and still sends the others.

Fault: one of three arguments, as from the shell pattern `logs/*`, is a dangling symbolic link. The command sends
none of the files, and prints no `file` event and no `summary`. With --control the link's target exists.
"""

from lib.harness import run_test
from lib_files import IS_CONTROL, SendCommand, get_inbox, start_star, write_file


def test_unreadable_argument():
    with start_star() as (fleet, sender, receiver):
        paths = [write_file(fleet.directory / "logs" / name, name.encode()) for name in ("a.log", "z.log")]
        link_path = fleet.directory / "logs/latest.log"
        link_path.symlink_to("z.log" if IS_CONTROL else "rotated.log")
        with SendCommand(sender, receiver, "--timeout", 20, paths[0], link_path, paths[1]) as command:
            print(f"exit_status={command.wait_for_exit(30)} events={command.events}")
        return [
            f"the readable file {path.name} was not sent"
            for path in paths
            if not (get_inbox(receiver, sender) / path.name).exists()
        ]


run_test(test_unreadable_argument)
