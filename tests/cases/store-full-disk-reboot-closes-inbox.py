#!/usr/bin/env python3
"""Promise (docs/bulk.md): after a clean reboot the inbox opens within 5 s if the peer is unreachable, and reading
continues on a disk that another program has filled.

Fault: the receiver's disk is full at the clean stop. With --control it is filled just after the stop.
"""

import contextlib
import time

from lib.harness import run_test, start_pair, wait_until
from lib_record import stop_daemon
from lib_store import IS_CONTROL, get_message_count, post_confirmed, print_store_log

MESSAGE_COUNT = 30
IDLE_TIME_S = 13


def fill_disk(path):
    with contextlib.suppress(OSError), open(path, "ab", buffering=0) as filler:
        for size in (1 << 20, 1024):
            with contextlib.suppress(OSError):
                while filler.write(bytes(size)):
                    pass


def test_full_disk():
    with start_pair() as (fleet, sender, receiver):
        for _ in range(MESSAGE_COUNT):
            post_confirmed(sender, receiver, "logs", bytes(1000))
        wait_until(lambda: get_message_count(sender, "delivered") == MESSAGE_COUNT, 10, "delivery")
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        time.sleep(IDLE_TIME_S)
        if not IS_CONTROL:
            for _ in range(2):
                fill_disk(receiver.disk / "filler")
                time.sleep(1)
        assert stop_daemon(receiver) == 0
        fill_disk(receiver.disk / "filler")
        assert receiver.start_daemon(is_new_boot=True)
        read_count = len(receiver.drain_inbox(sender, "logs", 8))
        print_store_log(receiver)
        return [] if read_count == MESSAGE_COUNT else [f"{read_count} of {MESSAGE_COUNT} messages could be read"]


run_test(test_full_disk)
