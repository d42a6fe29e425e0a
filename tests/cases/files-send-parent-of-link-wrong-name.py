#!/usr/bin/env python3
"""Promise (docs/files.md): a file's name at the peer starts with the last component of its argument.

Fault: none. `home/latest` is a link to `flights/f12`, so `home/latest/..` is `flights`. Its files arrive below `home`,
a directory that was not sent. With --control the argument is `flights/f12/..`.
"""

from lib.harness import run_test
from lib_files import IS_CONTROL, SendCommand, get_inbox, list_files, start_star, write_file


def test_name():
    with start_star() as (_, sender, receiver):
        flight = write_file(sender.disk / "flights" / "f12" / "a.log", b"x").parent
        link = sender.disk / "home" / "latest"
        link.parent.mkdir()
        link.symlink_to(flight)
        with SendCommand(sender, receiver, f"{flight if IS_CONTROL else link}/..") as command:
            assert command.wait_for_exit(20) == 0
        inbox = get_inbox(receiver, sender)
        names = [str(path.relative_to(inbox)) for path in list_files(inbox)]
        return [f"expected flights/f12/a.log, got {names}"] * (names != ["flights/f12/a.log"])


run_test(test_name)
