#!/usr/bin/env python3
"""Promise (docs/files.md): "Every file from an outbox adds a file". Ledger entries of an earlier format stand for an
outbox file "only until the peer's directory has been empty".

Fault: none. The previous release delivers a directory with `kestrel send`, and the receiver's copy is deleted. After
the upgrade the outbox is empty. During an outage the directory is moved into it, and the peer and its directory are
renamed. The files are deleted, and none arrives. --restart restarts the sender instead of the rename. --control does
neither. PREVIOUS_BIN_DIRECTORY must hold the programs of the previous release.
"""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from lib import harness
from lib.harness import run_command, run_test
from lib_files import IS_CONTROL, get_inbox, get_outbox, list_files, start_star, write_file

FILE_COUNT = 5


def test_rename_after_empty_outbox():
    current_directory = harness.BIN_DIRECTORY
    harness.BIN_DIRECTORY = Path(os.environ["PREVIOUS_BIN_DIRECTORY"]).resolve()
    with start_star() as (fleet, sender, receiver):
        outbox, inbox, flight = get_outbox(sender, receiver), get_inbox(receiver, sender), sender.disk / "flight"
        for index in range(FILE_COUNT):
            write_file(flight / f"{index}.log", os.urandom(300_000))
        run_command(*sender.get_cli_command("send", "--to", receiver.name, flight), timeout=30)
        shutil.rmtree(inbox / "flight")
        time.sleep(1)

        harness.BIN_DIRECTORY = current_directory
        for node in (sender, receiver):
            node.kill_daemon()
            assert node.start_daemon(), f"{node.name} did not start"
        wait_command = sender.get_cli_command("wait", "--all", "--bulk", "--timeout", "25")
        run_command(*wait_command)
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        flight.rename(outbox / "flight")
        time.sleep(1)
        if "--restart" in sys.argv and not IS_CONTROL:
            sender.kill_daemon()
            sender.start_daemon()
        elif not IS_CONTROL:
            receiver.name = "post-north"
            sender.reload_daemon()
            time.sleep(1)
            outbox.rename(get_outbox(sender, receiver))
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        subprocess.run(wait_command, check=True)
        time.sleep(2)
        arrived_count, kept_count = len(list_files(inbox)), len(list_files(get_outbox(sender, receiver)))
        if arrived_count == FILE_COUNT:
            return []
        return [f"{arrived_count} of {FILE_COUNT} files arrived, and the outbox has kept {kept_count}"]


run_test(test_rename_after_empty_outbox)
