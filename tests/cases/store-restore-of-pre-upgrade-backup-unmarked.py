#!/usr/bin/env python3
"""Promise (docs/bulk.md): if the sender returns with an old copy of its files, the gap is marked as after a wipe.

The backup is the store of version 0.1.0 in tests/bulk/format_1, and is restored across a reboot. --control takes the
backup after the upgrade.
"""

from pathlib import Path

from lib.harness import run_test, start_pair
from lib_record import stop_daemon
from lib_store import IS_CONTROL, post_confirmed

FILE_NAMES = ("store.db", "store.db-wal", "payloads")
FORMAT_1_DIRECTORY = Path(__file__).resolve().parents[1] / "bulk/format_1"


def read_files(directory, prefix=""):
    paths = {name: directory / (prefix + name) for name in FILE_NAMES}
    return {name: path.read_bytes() for name, path in paths.items() if path.exists()}


def restore_files(directory, backup):
    directory.mkdir(parents=True, exist_ok=True)
    for name in FILE_NAMES:
        (directory / name).unlink(missing_ok=True)
    for name, content in backup.items():
        (directory / name).write_bytes(content)


def check_gap():
    with start_pair() as (fleet, sender, receiver):
        store_directory = sender.disk / "state/bulk"
        backup = read_files(FORMAT_1_DIRECTORY, "sender-")
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        for node in (sender, receiver):
            node.kill_daemon()
            node.wipe_disk()
        restore_files(store_directory, backup)
        assert all(node.start_daemon(is_new_boot=True) for node in (sender, receiver))
        if IS_CONTROL:
            post_confirmed(sender, receiver, "other", b"after the upgrade")
            assert stop_daemon(sender) == 0
            backup = read_files(store_directory)
            assert sender.start_daemon()
        post_confirmed(sender, receiver, "logs", b"lost")
        assert stop_daemon(sender) == 0
        restore_files(store_directory, backup)
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        assert sender.start_daemon(is_new_boot=True)
        sender.wait_for_peer(receiver)
        post_confirmed(sender, receiver, "logs", b"next")
        [(_, payload, headers)] = receiver.drain_inbox(sender, "logs", timeout_s=3)
        assert payload == b"next"
        return [] if "Kestrel-Gap" in headers else ["a confirmed message is lost, and the next has no Kestrel-Gap"]


run_test(check_gap)
