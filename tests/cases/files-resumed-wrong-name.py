#!/usr/bin/env python3
"""Promise: the `file` event gives each file's name at the peer and its SHA-256.

Fault: the name is taken at the peer, so the file arrives as `flight.HASH.log`. The command is interrupted in an outage
and run again, as the manual says. It reports the name `flight.log`, which is another file with another SHA-256, and
never mentions the real name. With --control the first run is not interrupted.
"""

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, SendCommand, compute_sha256, get_inbox, list_files, start_star, write_file


def test_name_after_resumption():
    with start_star() as (fleet, sender, receiver):
        inbox = get_inbox(receiver, sender)
        path = write_file(fleet.directory / "flight.log", b"first flight\n")
        with SendCommand(sender, receiver, path) as command:
            assert command.wait_for_exit(20) == 0, command.events
        write_file(path, b"second flight\n")
        if not IS_CONTROL:
            fleet.set_link("mesh", sender, receiver, is_cut=True)
            with SendCommand(sender, receiver, "--timeout", 2, path) as command:
                assert command.wait_for_exit(20) == 1, command.events
            fleet.set_link("mesh", sender, receiver, is_cut=False)
            wait_until(lambda: len(list_files(inbox)) == 2, 10)
        with SendCommand(sender, receiver, path) as command:
            assert command.wait_for_exit(30) == 0, command.events
        (event,) = command.get_events("file")
        print(event, [entry.name for entry in list_files(inbox)])
        actual_hash = compute_sha256((inbox / event["name"]).read_bytes())
        return (
            []
            if actual_hash == event["sha256"]
            else [
                f"the event has name {event['name']} and sha256 {event['sha256'][:8]}, "
                f"but that file has {actual_hash[:8]}"
            ]
        )


run_test(test_name_after_resumption)
