#!/usr/bin/env python3
"""Promise: an outbox file that fails is logged.

Fault: the outbox holds one entry that cannot be sent, a symbolic link. A scan logs only its first problem, so a
file that fails later in the scan (mode 0600 in a directory that everyone can write to) is never sent and never
logged. With --control there is no link.
"""

import os

from lib.harness import run_test, wait_until
from lib_files import IS_CONTROL, get_inbox, get_outbox, print_log_lines, start_star, write_file

TIMEOUT_S = 70  # Longer than the retry interval of 60 s.


def test_second_failure():
    with start_star() as (fleet, sender, receiver):
        outbox = get_outbox(sender, receiver)
        for name in ("alpha", "bravo"):
            (outbox / name).mkdir()
            (outbox / name).chmod(0o777)
        first_name, second_name = os.listdir(outbox)  # In the order of the scan.
        if not IS_CONTROL:
            (outbox / first_name / "latest").symlink_to("missing")
            wait_until(lambda: "latest" in sender.log_path.read_text(), 5, "the log line of the link")
        os.umask(0o077)
        write_file(outbox / second_name / "sensor.log", b"reading\n")
        is_reported = wait_until(
            lambda: (
                "sensor.log" in sender.log_path.read_text()
                or (get_inbox(receiver, sender) / second_name / "sensor.log").exists()
            ),
            TIMEOUT_S,
        )
        print_log_lines(sender, "files:")
        return [] if is_reported else [f"sensor.log was neither sent nor logged in {TIMEOUT_S} s"]


run_test(test_second_failure)
