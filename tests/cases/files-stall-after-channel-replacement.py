#!/usr/bin/env python3
"""A file transfer must continue at the rate of the remaining link after a faster one has failed.

`kestrel send` runs on a 50 Mbit/s mesh beside a link of RATE_KBIT. The mesh fails, and one message of 100 bytes is
posted, which replaces the channel. --control leaves out the message.
"""

import os
import time

from lib.harness import run_test, wait_until
from lib_files import SendCommand, get_partial_bytes, write_file
from lib_store import IS_CONTROL, MIB, post_confirmed, start_star

RATE_KBIT = int(os.environ.get("RATE_KBIT", 400))
DURATION_S = int(os.environ.get("DURATION_S", 40))


def check_progress():
    link_settings = {"mesh": {"rate_kbit": 50000}, "lte": {"rate_kbit": RATE_KBIT, "delay_ms": 35}}
    with start_star(media=("mesh", "lte"), link_settings=link_settings) as (fleet, [sender], receiver):
        with SendCommand(sender, receiver, write_file(sender.disk / "source/map", os.urandom(60 * MIB))):
            wait_until(lambda: get_partial_bytes(receiver, sender) > 30 * MIB, 40, "30 MiB on the mesh")
            fleet.set_link("mesh", sender, receiver, is_cut=True)
            time.sleep(1)
            start_bytes = get_partial_bytes(receiver, sender)
            if not IS_CONTROL:
                post_confirmed(sender, receiver, "orders", bytes(100))
            progress_kib = []
            for _ in range(DURATION_S // 5):
                time.sleep(5)
                progress_kib.append((get_partial_bytes(receiver, sender) - start_bytes) >> 10)
        capacity_kib = RATE_KBIT * 125 * DURATION_S >> 10
        print(f"KiB received since the failure, every 5 s: {progress_kib}; the link can carry {capacity_kib}")
        return [f"the file grew by {progress_kib[-1]} KiB in {DURATION_S} s"] * (progress_kib[-1] < capacity_kib / 4)


run_test(check_progress)
