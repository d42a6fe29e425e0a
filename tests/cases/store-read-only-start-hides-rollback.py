#!/usr/bin/env python3
"""Promise (docs/bulk.md): if a sender's old copy is restored without a reboot, the next message of each stream is
marked as following a gap.

Fault: the disk is read-only when the daemon starts on the restored copy, and writable 2 s later. With --control it
is always writable.
"""

import shutil
import time

from lib.harness import run_command, run_test, start_pair, wait_until
from lib_record import stop_daemon
from lib_store import IS_CONTROL, get_bulk_status, post_confirmed


def test_rollback():
    with start_pair() as (fleet, sender, receiver):
        post_confirmed(sender, receiver, "orders", b"first")
        assert receiver.drain_inbox(sender, "orders", 1)
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        store_directory, backup_directory = sender.disk / "state/bulk", sender.disk / "backup"
        assert stop_daemon(sender) == 0
        shutil.copytree(store_directory, backup_directory)
        assert sender.start_daemon()
        post_confirmed(sender, receiver, "orders", b"lost")
        assert stop_daemon(sender) == 0
        shutil.rmtree(store_directory)
        shutil.copytree(backup_directory, store_directory)
        if not IS_CONTROL:
            run_command("mount", "-o", "remount,ro", sender.disk)
        assert sender.start_daemon()
        time.sleep(2)
        run_command("mount", "-o", "remount,rw", sender.disk)
        wait_until(lambda: get_bulk_status(sender)["available"], 20, "the store")
        post_confirmed(sender, receiver, "orders", b"next")
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        sender.wait_for_peer(receiver)
        (_, payload, headers), *_ = receiver.drain_inbox(sender, "orders", 4)
        assert payload == b"next"
        return [] if "Kestrel-Gap" in headers else ["a confirmed message is lost, and the next has no Kestrel-Gap"]


run_test(test_rollback)
