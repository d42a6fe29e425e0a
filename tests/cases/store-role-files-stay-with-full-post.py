#!/usr/bin/env python3
"""Files for the role go to another post when the carrier has stored nothing for 30 s.

The inbox of post-1 is full, and post-2 is connected and empty. A logger adds a file to OUTBOX/post/ every 10 s. post-2
must get the first file within 100 s. --control adds only the first file.
"""

import os
import time

from lib_certified_store import IS_CONTROL, run_case, wait_until
from lib_operator import require

FILE_INTERVAL_S, FAILOVER_TIMEOUT_S = 10, 100


def run_scenario(fleet):
    engine = fleet.add_node("engine-7")
    first_post, second_post = fleet.add_node("post-1", "post"), fleet.add_node("post-2", "post")
    fleet.mount_tmpfs(first_post.inbox_directory, 16 << 20)
    first_post.start_daemon()
    engine.start_daemon()
    engine.wait_for_peers(first_post)
    engine.add_outbox_file("post", "first", b"first")
    require(wait_until(lambda: first_post.list_inbox_files(engine.name), 20), "post-1 did not get the first file")
    (first_post.inbox_directory / engine.name / "first").unlink()
    require(wait_until(lambda: engine.get_json("/v1/files")["kept_count"] == 0, 20), "the read file is still kept")
    second_post.start_daemon()
    engine.wait_for_peers(second_post)
    status = os.statvfs(first_post.inbox_directory)
    (first_post.inbox_directory / "filler").write_bytes(b"x" * (status.f_bavail * status.f_frsize - 400_000))

    start_time, file_count = time.monotonic(), 0
    while time.monotonic() - start_time < FAILOVER_TIMEOUT_S:
        if file_count == 0 or not IS_CONTROL:
            engine.add_outbox_file("post", f"log-{file_count}", os.urandom(100_000))
            file_count += 1
        if wait_until(lambda: second_post.list_inbox_files(engine.name), FILE_INTERVAL_S):
            print(f"post-2 got a file after {time.monotonic() - start_time:.0f} s")
            return []
    require(not first_post.list_inbox_files(engine.name), "post-1 stored a file")
    wait_reason = engine.get_json("/v1/files")["peers"][0]["wait_reason"]
    return [f"0 of {file_count} files reached a post in {FAILOVER_TIMEOUT_S} s: {wait_reason}"]


run_case(run_scenario)
