#!/usr/bin/env python3
"""Promise (docs/files.md): a received file has the inbox directory's mode, and the user can "move or delete it at any
time".

Fault: none. The inbox is a shared directory of the usual kind, mode 2770 with the crew's group. Received files get
the daemon's group, so the crew cannot read them. With --control the inbox has the daemon's group.
"""

import os
from pathlib import Path

from lib.harness import run_test
from lib_files import IS_CONTROL, SendCommand, get_inbox, start_star, write_file

GROUP_ID = os.getegid() if IS_CONTROL else 4242


def create_shared_inbox(fleet, sender, receiver):
    inbox = Path(receiver.bulk_options["inbox_directory"])
    inbox.mkdir()
    os.chown(inbox, -1, GROUP_ID)
    inbox.chmod(0o2770)


def test_group():
    with start_star(prepare_nodes=create_shared_inbox) as (_, sender, receiver):
        with SendCommand(sender, receiver, write_file(sender.disk / "flight" / "a.log", b"x").parent) as command:
            assert command.wait_for_exit(20) == 0
        groups = {name: (get_inbox(receiver, sender) / name).stat().st_gid for name in ("flight", "flight/a.log")}
        return [f"expected group {GROUP_ID} for {name}, got {gid}" for name, gid in groups.items() if gid != GROUP_ID]


run_test(test_group)
