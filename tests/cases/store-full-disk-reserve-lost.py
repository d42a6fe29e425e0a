#!/usr/bin/env python3
"""Promise (docs/bulk.md, Space): "sending, reading, acknowledging and purging continue even if another program takes
all freed space".

A node holds 38,400 small messages for an absent peer, so its reserve is 3 MiB. Another program fills its ext4 disk, and
takes any freed space every 10 ms. In some runs (it is a race) the store ends with neither a reserve nor a log, and
answers every read with 507. --control posts 25,600 messages, for which the reserve is 2 MiB.
"""

import collections
import contextlib
import os
import threading
import time

from lib.harness import run_test, wait_until
from lib_store import (
    IS_CONTROL,
    MIB,
    get_bulk_status,
    get_message_count,
    post_confirmed,
    post_pipelined,
    print_store_log,
    start_star,
)

BATCH_COUNT = 8 if IS_CONTROL else 12


def fill_disk(path, stop_event):
    with open(path, "wb") as file:
        while not stop_event.wait(0.01):
            for size in (MIB, 4096):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)


def test_full_disk():
    with start_star(disk_mib=64) as (fleet, (sender,), receiver):
        post_confirmed(receiver, sender, "orders", b"order")
        wait_until(lambda: get_message_count(sender, "inbox") == 1, 10, "delivery of the order")
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        wait_until(lambda: not sender.request_json("GET", "/v1/peers/receiver")[1]["connected"], 30, "the outage")
        message_count = sum(post_pipelined(sender, receiver, "log", b"r" * 64) for _ in range(BATCH_COUNT))
        assert (sender.disk / "state/bulk/reserve").exists(), "the store has no reserve"
        stop_event = threading.Event()
        threading.Thread(target=fill_disk, args=(sender.disk / "filler", stop_event), daemon=True).start()
        time.sleep(20)
        statuses = collections.Counter()
        for _ in range(24):
            statuses[sender.send_request("GET", "/v1/inbox/receiver/orders")[0]] += 1
            time.sleep(0.5)
        print(f"{message_count} messages; read statuses: {dict(statuses)}; {get_bulk_status(sender)['usage']}")
        print_store_log(sender)
        stop_event.set()
        return ["every read for 12 s got 507"] if statuses[507] == 24 else []


run_test(test_full_disk)
