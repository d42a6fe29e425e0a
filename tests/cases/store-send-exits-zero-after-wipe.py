#!/usr/bin/env python3
"""Files reach the inbox through wipes, and `kestrel send` exits with 0 only if the peer has all.

While `kestrel send --to post` sends 40 files, the post is killed and returns with an empty disk. When the command exits
with 0, the post must have every file. --control restarts the post with its disk.
"""

import os
import signal

from lib_certified_store import IS_CONTROL, run_case, wait_until
from lib_operator import require

FILE_COUNT = 40


def run_scenario(fleet):
    engine, post = fleet.add_node("engine-7"), fleet.add_node("post-1", "post")
    engine.limit_rate(8000)
    post.start_daemon()
    engine.start_daemon()
    engine.wait_for_peers(post)
    source_directory = fleet.directory / "flight"
    source_directory.mkdir()
    for index in range(FILE_COUNT):
        (source_directory / f"{index:02}.log").write_bytes(os.urandom(250_000))
    process = engine.start_cli("send", "--to", "post", "--timeout", 80, source_directory)
    require(wait_until(lambda: len(post.list_inbox_files(engine.name)) >= FILE_COUNT // 2, 40), "no progress")
    post.stop_daemon(signal.SIGKILL)
    require(process.poll() is None, "the command ended before the fault")
    if not IS_CONTROL:
        post.wipe_disk()
    post.start_daemon()
    output, error = process.communicate(timeout=90)
    received_count = len(post.list_inbox_files(engine.name))
    print(f"exit status {process.returncode}: {output.strip()} {error.strip()}")
    if received_count == FILE_COUNT:
        return []
    return [f"the post has {received_count} of {FILE_COUNT} files, and the command exited with {process.returncode}"]


run_case(run_scenario)
