#!/usr/bin/env python3
"""Promise: every file below OUTBOX/PEER/ is sent, and a transfer continues by itself after an outage of any length.

Fault: during a link outage a logger writes to the outbox, which shares the store's file system, until it gets ENOSPC.
After the link returns no file is ever sent, because a request needs free space, and only sending frees any.
With --control the logger leaves 8 MiB free.
"""

import contextlib
import os
import time

from lib.harness import Fleet, run_test, wait_until
from lib_record import IS_CONTROL, build_content

FILE_BYTES, TIMEOUT_S = 500_000, 70


def write_logs(directory):
    """Writes files until the file system is full, and returns their names. An incomplete file is deleted."""
    names = []
    while not (IS_CONTROL and os.statvfs(directory).f_bavail * os.statvfs(directory).f_frsize < 8 << 20):
        name = f"log-{len(names)}"
        try:
            with open(directory / ".new", "wb") as log_file:
                log_file.write(build_content(name, FILE_BYTES))
                log_file.flush()
                os.fsync(log_file.fileno())
            (directory / ".new").rename(directory / name)
        except OSError:
            with contextlib.suppress(FileNotFoundError):
                (directory / ".new").unlink()
            break
        names.append(name)
        time.sleep(0.1)
    return names


def check_outbox_drains():
    with Fleet(["truck", "post"], disk_mib=48) as fleet:
        truck, post = fleet.nodes.values()
        fleet.disk_mib = 256
        post.wipe_disk()
        fleet.add_peering(truck, post)
        fleet.set_link("mesh", truck, post)
        outbox_directory = truck.disk / "outbox" / post.name
        outbox_directory.mkdir(parents=True)
        fleet.start_daemons()
        truck.wait_for_peer(post)
        fleet.set_link("mesh", truck, post, is_cut=True)
        names = write_logs(outbox_directory)
        assert len(names) > 20, f"only {len(names)} files were written"
        time.sleep(2)
        fleet.set_link("mesh", truck, post, is_cut=False)
        truck.wait_for_peer(post)
        if wait_until(lambda: not any(outbox_directory.iterdir()), TIMEOUT_S):
            return []
        bulk_status, file_system = truck.request_json("GET", "/v1/status")[1]["bulk"], os.statvfs(truck.disk)
        print(truck.log_path.read_text()[-400:])
        return [
            f"{len(list(outbox_directory.iterdir()))} of {len(names)} files are "
            f"still in the outbox {TIMEOUT_S} s after a "
            f"50 Mbit/s link returned; {file_system.f_bavail * file_system.f_frsize} bytes are free, "
            f"available={bulk_status['available']}, disk_full={bulk_status['disk_full']}"
        ]


run_test(check_outbox_drains)
