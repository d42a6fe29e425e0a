#!/usr/bin/env python3
"""Promise: run again after an interruption, `kestrel send` skips the files that have arrived.

Fault: none. A file of at most 4,096 bytes is sent without a query, so each run sends all small files again from the
first. A directory that needs more than one `--timeout` never finishes, however often the command is run "again to
resume". With --control the files have 4,200 bytes.
"""

import os

from lib.harness import run_test
from lib_files import IS_CONTROL, SendCommand, get_inbox, list_files, start_star, write_file

FILE_COUNT, FILE_BYTES = 1500, 4200 if IS_CONTROL else 4000
RATE_KBIT, TIMEOUT_S, RUN_COUNT = 2000, 10, 8  # One uninterrupted run takes about 30 s.


def test_repeated_runs():
    with start_star(rate_kbit=RATE_KBIT) as (fleet, sender, receiver):
        for index in range(FILE_COUNT):
            write_file(fleet.directory / f"tiles/{index}.png", os.urandom(FILE_BYTES))
        arrived_counts = []
        for _ in range(RUN_COUNT):
            with SendCommand(sender, receiver, "--timeout", TIMEOUT_S, fleet.directory / "tiles") as command:
                exit_status = command.wait_for_exit(TIMEOUT_S + 10)
            arrived_counts.append(len(list_files(get_inbox(receiver, sender))))
            if exit_status == 0:
                break
        print(f"exit_status={exit_status} arrived_count_after_each_run={arrived_counts}")
        return (
            []
            if exit_status == 0
            else [f"{arrived_counts[-1]} of {FILE_COUNT} files arrived in {RUN_COUNT} runs of {TIMEOUT_S} s"]
        )


run_test(test_repeated_runs)
