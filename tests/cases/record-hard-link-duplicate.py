#!/usr/bin/env python3
"""Promise: a file appears at INBOX/PEER/NAME once, and may be moved or deleted at any time.

Trigger, with no fault: one file is hard-linked into the outbox directories of two posts. The daemon's own deletion of
the first link updates the inode's change time, so it takes the other link for a changed file and sends it again under
a new id. The slower post's consumer gets the file twice. With --control the two outbox files are copies.
"""

import os
import shutil
import time

from lib.harness import Fleet, run_test
from lib_record import IS_CONTROL, build_content

FILE_COUNT = 10


def check_appearance_counts():
    with Fleet(["truck", "near-post", "far-post"]) as fleet:
        truck, near_post, far_post = fleet.nodes.values()
        for post, delay_ms in ((near_post, 10), (far_post, 300)):
            fleet.add_peering(truck, post)
            fleet.set_link("mesh", truck, post, delay_ms=delay_ms)
            (truck.disk / "outbox" / post.name).mkdir(parents=True)
        fleet.start_daemons()
        for post in (near_post, far_post):
            truck.wait_for_peer(post)
        time.sleep(2)
        for index in range(FILE_COUNT):
            source = truck.disk / f"report-{index}.txt"
            source.write_bytes(build_content(source.name, 2000))
            for post in (near_post, far_post):
                (shutil.copy if IS_CONTROL else os.link)(source, truck.disk / "outbox" / post.name / source.name)

        appearances, end_time = {near_post.name: [], far_post.name: []}, time.monotonic() + 12
        while time.monotonic() < end_time:
            for post in (near_post, far_post):
                for path in (post.disk / "inbox" / truck.name).glob("*"):
                    appearances[post.name].append(path.name)
                    path.unlink()
            time.sleep(0.1)
        assert all(len(set(names)) == FILE_COUNT for names in appearances.values()), f"files are missing: {appearances}"
        return [
            f"{name}: {FILE_COUNT} unchanged files appeared {len(names)} times"
            for name, names in appearances.items()
            if len(names) > FILE_COUNT
        ]


run_test(check_appearance_counts)
