#!/usr/bin/env python3
"""Promise: `kestrel send` exits with 1 if a file changed while it was sent.

Fault: a recorder updates its ring buffer through mmap. A write to a page that is already dirty changes no
timestamp, which is all that the command checks. The peer gets the old header with the new trailer, a state that
never existed, and the command exits with 0. With --control the recorder uses pwrite.
"""

import mmap
import os

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, MIB, SendCommand, get_inbox, get_partial_bytes, start_star, write_file

FILE_BYTES = 8 * MIB


def test_write_through_mapping():
    with start_star(rate_kbit=20_000) as (fleet, sender, receiver):
        path = write_file(sender.disk / "ring.dat", os.urandom(FILE_BYTES))
        with open(path, "r+b") as ring_file, mmap.mmap(ring_file.fileno(), 0) as mapping:

            def write_generation(marker):
                for offset in (0, FILE_BYTES - 1):
                    if IS_CONTROL:
                        os.pwrite(ring_file.fileno(), marker, offset)
                    else:
                        mapping[offset : offset + 1] = marker

            write_generation(b"1")
            with SendCommand(sender, receiver, path) as command:
                wait_until(lambda: get_partial_bytes(receiver, sender) > 0, 10, "the first bytes")
                write_generation(b"2")
                exit_status = command.wait_for_exit(60)
        assert exit_status is not None, "kestrel send did not exit"
        print(f"exit_status={exit_status} states={[event['state'] for event in command.get_events('file')]}")
        if exit_status != 0:
            return []
        received = (get_inbox(receiver, sender) / path.name).read_bytes()
        return (
            []
            if received[0] == received[-1]
            else [f"exit status 0, but the inbox file has header {received[:1]} and trailer {received[-1:]}"]
        )


run_test(test_write_through_mapping)
