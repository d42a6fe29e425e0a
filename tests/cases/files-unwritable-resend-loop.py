#!/usr/bin/env python3
"""Promise: a file that the inbox cannot take waits, with queries after 2 s, doubling.

Fault: the daemon cannot write to INBOX/PEER (immutable here, because the daemon runs as root; a directory that root
created has the same effect under the unit). Of 100 verified files the receiver keeps 64 and deletes the others,
which the sender sends again at each retry, so waiting files cross the link many times. With --control there are 50
files.
"""

import os
import time

from lib.harness import run_command, run_test
from lib_files import IS_CONTROL, SendCommand, get_inbox, get_sent_bytes, start_star, write_file

FILE_COUNT, FILE_BYTES = 50 if IS_CONTROL else 100, 100_000
DURATION_S = 60


def test_unwritable_peer_directory():
    with start_star(rate_kbit=20_000) as (fleet, sender, receiver):
        get_inbox(receiver, sender).mkdir(parents=True)
        run_command("chattr", "+i", get_inbox(receiver, sender))
        for index in range(FILE_COUNT):
            write_file(fleet.directory / f"photos/{index}.jpg", os.urandom(FILE_BYTES))
        samples = []
        with SendCommand(sender, receiver, fleet.directory / "photos") as command:
            for _ in range(DURATION_S // 10):
                time.sleep(10)
                samples.append(get_sent_bytes(sender))
        total_bytes = FILE_COUNT * FILE_BYTES
        print(f"total_bytes={total_bytes} sent_bytes_each_10_s={samples} last_event={command.get_last_event()}")
        return (
            []
            if samples[-1] < 3 * total_bytes
            else [f"the link carried {samples[-1]} bytes in {DURATION_S} s for {total_bytes} bytes of waiting files"]
        )


run_test(test_unwritable_peer_directory)
