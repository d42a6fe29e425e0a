#!/usr/bin/env python3
"""Promise (docs/bulk.md): if the sender returns with an old copy of its files, the gap is marked as after a wipe.

The backup is taken before an upgrade, from the version in OLD_BIN_DIRECTORY, and restored across a reboot. --control
takes it from the tested version.
"""

import os
from pathlib import Path

from lib import harness
from lib_record import stop_daemon
from lib_store import IS_CONTROL, post_confirmed

FILE_NAMES = ("store.db", "store.db-wal", "payloads")


def check_gap():
    tested_directory = harness.BIN_DIRECTORY
    if not IS_CONTROL:
        harness.BIN_DIRECTORY = Path(os.environ["OLD_BIN_DIRECTORY"])
    with harness.start_pair() as (fleet, sender, receiver):
        post_confirmed(sender, receiver, "logs", b"first")
        assert receiver.drain_inbox(sender, "logs", timeout_s=1), "the first message did not arrive"
        assert all(stop_daemon(node) == 0 for node in (sender, receiver))
        store_directory = sender.disk / "state/bulk"
        backup = {
            name: (store_directory / name).read_bytes() for name in FILE_NAMES if (store_directory / name).exists()
        }
        harness.BIN_DIRECTORY = tested_directory
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        assert all(node.start_daemon() for node in (sender, receiver))
        post_confirmed(sender, receiver, "logs", b"lost")
        assert stop_daemon(sender) == 0
        for name in FILE_NAMES:
            (store_directory / name).unlink(missing_ok=True)
        for name, content in backup.items():
            (store_directory / name).write_bytes(content)
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        assert sender.start_daemon(is_new_boot=True)
        sender.wait_for_peer(receiver)
        post_confirmed(sender, receiver, "logs", b"next")
        [(_, payload, headers)] = receiver.drain_inbox(sender, "logs", timeout_s=3)
        assert payload == b"next"
        return [] if "Kestrel-Gap" in headers else ["a confirmed message is lost, and the next has no Kestrel-Gap"]


harness.run_test(check_gap)
