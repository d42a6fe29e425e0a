#!/usr/bin/env python3
"""Promise: a change is detected by size, modification time and change time, and exit 0 means stored.

Fault: none. An operator sends plan.txt, replaces and sends it, then restores the first version with `mv` and sends it.
The peer's program consumes each file. The third command exits with 0 and sends nothing, so the peer keeps the withdrawn
plan. With --control the first version is restored by writing it again.
"""

from lib.harness import run_test
from lib_files import IS_CONTROL, SendCommand, get_inbox, list_files, start_star, write_file

FIRST_PLAN, SECOND_PLAN = b"hold the north ridge\n", b"advance into the south canyon\n"


def test_restored_version():
    with start_star() as (fleet, sender, receiver):
        path, backup_path, received = sender.disk / "plan.txt", sender.disk / "plan.bak", []

        def send_and_consume():
            with SendCommand(sender, receiver, path) as command:
                assert command.wait_for_exit(20) == 0, command.events
            print(path.read_bytes(), command.get_events("file")[0]["state"])
            for inbox_path in list_files(get_inbox(receiver, sender)):
                received.append(inbox_path.read_bytes())
                inbox_path.unlink()

        write_file(path, FIRST_PLAN)
        send_and_consume()
        path.rename(backup_path)
        write_file(path, SECOND_PLAN)
        send_and_consume()
        write_file(path, FIRST_PLAN) if IS_CONTROL else backup_path.rename(path)
        send_and_consume()
        return [] if received == [FIRST_PLAN, SECOND_PLAN, FIRST_PLAN] else [f"the peer got only {received}"]


run_test(test_restored_version)
