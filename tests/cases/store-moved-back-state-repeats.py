#!/usr/bin/env python3
"""Promise (interface.md, docs/bulk.md): an acknowledged message is never returned again, and after a restore the inbox
is closed until the peer has answered. `bulk/stopped` "is not valid for a copy of the files".

The operator stops the daemon, moves the state directory aside as a backup, and runs on a copy. The messages are read
and acknowledged. Later the backup is moved back, and the host reboots while the sender is away. With --control the
backup is copied back.
"""

import shutil
import time

from lib.harness import run_command, run_test, start_pair, wait_until
from lib_record import stop_daemon
from lib_store import IS_CONTROL, get_message_count, post_confirmed

MESSAGE_COUNT = 5


def test_moved_state():
    with start_pair() as (fleet, sender, receiver):
        ids = [post_confirmed(sender, receiver, "orders", b"order") for _ in range(MESSAGE_COUNT)]
        wait_until(lambda: get_message_count(sender, "delivered") == MESSAGE_COUNT, 10, "delivery")
        state_directory, backup_directory = receiver.disk / "state", receiver.disk / "state.old"
        assert stop_daemon(receiver) == 0
        state_directory.rename(backup_directory)
        run_command("cp", "-a", backup_directory, state_directory)
        assert receiver.start_daemon()
        assert [message[0] for message in receiver.drain_inbox(sender, "orders", 3)] == ids
        wait_until(lambda: get_message_count(sender, "delivered") == 0, 10, "the acknowledgements")

        fleet.set_link("mesh", sender, receiver, is_cut=True)
        assert stop_daemon(receiver) == 0
        shutil.rmtree(state_directory)
        run_command(*(["cp", "-a"] if IS_CONTROL else ["mv"]), backup_directory, state_directory)
        assert receiver.start_daemon(is_new_boot=True)
        time.sleep(6)
        repeats = receiver.drain_inbox(sender, "orders", 2)
        marked_count = sum("Kestrel-Possible-Repeat" in headers for _, _, headers in repeats)
        return [f"{len(repeats)} acknowledged messages were returned again, {marked_count} marked"] * bool(repeats)


run_test(test_moved_state)
