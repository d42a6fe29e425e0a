#!/usr/bin/env python3
"""Promise: a transfer continues by itself after an outage, and streams are independent.

Fault: during an outage the receiver queues 100 MB of ordinary messages for the sender, which take 800 s on the 1 Mbit/s
link. After the outage its store answers its own file replies with 429, and they are dropped. An upload in the idle
direction stops for minutes with "the peer has not answered". With --control the receiver queues 20 MB.
"""

import os
import time

from lib.harness import run_test
from lib_files import IS_CONTROL, SendCommand, start_star, write_file

MESSAGE_COUNT, MESSAGE_BYTES = 20 if IS_CONTROL else 100, 1_000_000
FILE_BYTES, TIMEOUT_S = 200_000, int(os.environ.get("TIMEOUT_S", 70))


def test_upload_against_backlog():
    with start_star(disk_mib=512, rate_kbit=1000) as (fleet, sender, receiver):
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        time.sleep(5)
        for _ in range(MESSAGE_COUNT):
            status, _ = receiver.post_message(sender, "maps", os.urandom(MESSAGE_BYTES))
            assert status == 201, f"the post got status {status}"
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        time.sleep(15)
        path = write_file(fleet.directory / "report.bin", os.urandom(FILE_BYTES))
        with SendCommand(sender, receiver, "--timeout", TIMEOUT_S, path) as command:
            exit_status = command.wait_for_exit(TIMEOUT_S + 10)
        counters = receiver.request_json("GET", "/v1/status")[1]["bulk"]["counters"]
        print(f"exit_status={exit_status} last_events={command.events[-2:]} receiver_counters={counters}")
        return (
            [] if exit_status == 0 else [f"a file of {FILE_BYTES} bytes did not arrive in {TIMEOUT_S} s on a live link"]
        )


run_test(test_upload_against_backlog)
