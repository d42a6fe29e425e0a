#!/usr/bin/env python3
"""A file that arrives again after the loss of a disk has the attribute user.kestrel.possible_repeat.

`kestrel send` delivers a file, which the post's reader takes. The post is wiped, and the command runs again.
--control restarts the post with its disk.
"""

import os

from lib_certified_store import IS_CONTROL, run_case
from lib_operator import require


def run_scenario(fleet):
    engine, post = fleet.add_node("engine-7"), fleet.add_node("post-1", "post")
    post.start_daemon()
    engine.start_daemon()
    engine.wait_for_peers(post)
    source_path = fleet.directory / "flight.log"
    source_path.write_bytes(b"log")
    received_path = post.inbox_directory / engine.name / source_path.name
    require(engine.run_cli("send", "--to", post.name, source_path).returncode == 0, "the first run failed")
    received_path.unlink()
    post.stop_daemon()
    if not IS_CONTROL:
        post.wipe_disk()
    post.start_daemon()
    require(engine.run_cli("send", "--to", post.name, source_path).returncode == 0, "the second run failed")
    if received_path.exists() and "user.kestrel.possible_repeat" not in os.listxattr(received_path):
        return ["the file arrived twice without a mark"]
    return []


run_case(run_scenario)
