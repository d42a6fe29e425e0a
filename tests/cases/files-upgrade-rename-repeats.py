#!/usr/bin/env python3
"""Promise (docs/files.md): "After a peer is renamed, its files appear under the new name. None arrives again, and
unfinished ones resume."

Fault: none. Outbox files of the previous release have arrived, and their confirmation has not. Both nodes are upgraded
during an outage. Then the operator renames the peer, and after that its directory, as docs/files.md says. Each file
arrives a second time. --control keeps the name. PREVIOUS_BIN_DIRECTORY must hold the kestreld of the previous release.
"""

import os
import subprocess
import time
from pathlib import Path

from lib import harness
from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, get_inbox, get_outbox, list_files, start_star, write_file

FILE_COUNT = 5


def test_rename_after_upgrade():
    current_directory = harness.BIN_DIRECTORY
    harness.BIN_DIRECTORY = Path(os.environ["PREVIOUS_BIN_DIRECTORY"]).resolve()
    with start_star(delay_ms=300) as (fleet, sender, receiver):
        outbox, inbox = get_outbox(sender, receiver), get_inbox(receiver, sender)
        for index in range(FILE_COUNT):
            write_file(outbox / f"{index}.log", os.urandom(100))
        wait_until(lambda: len(list_files(inbox)) == FILE_COUNT, 20, "arrival of the files")
        sender.kill_daemon()
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        receiver.kill_daemon()
        assert list(outbox.glob("*.log")), "every file was confirmed before the outage"

        harness.BIN_DIRECTORY = current_directory
        for node in (sender, receiver):
            assert node.start_daemon(), f"{node.name} did not start"
        time.sleep(1)
        if not IS_CONTROL:
            receiver.name = "post-north"
            sender.reload_daemon()
            time.sleep(1)
            outbox.rename(get_outbox(sender, receiver))
        fleet.set_link("mesh", sender, receiver, is_cut=False, delay_ms=10)
        subprocess.run(sender.get_cli_command("wait", "--all", "--bulk", "--timeout", "25"), check=True)
        names = [path.name for path in list_files(inbox)]
        return [] if len(names) == FILE_COUNT else [f"{FILE_COUNT} files were sent, and the inbox has {names}"]


run_test(test_rename_after_upgrade)
