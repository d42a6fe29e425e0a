#!/usr/bin/env python3
"""Files for the role go to one post until it fails, and a repeated command skips what arrived.

A vehicle without an outbox directory sends ten files to the role while only post-2 is in range. post-1 returns, the
vehicle's daemon restarts, and the command is repeated. It must skip all ten. --control leaves the restart out.
"""

import json
import os

from lib_certified_store import IS_CONTROL, REPEAT_ATTRIBUTE, run_case
from lib_operator import require

FILE_COUNT = 10


def send_files(engine, source_directory):
    result = engine.run_cli("--json", "send", "--to", "post", "--timeout", 40, source_directory)
    require(result.returncode == 0, f"kestrel send failed: {result.stderr}")
    return json.loads(result.stdout.splitlines()[-1])


def run_scenario(fleet):
    engine = fleet.add_node("engine-7")
    del engine.config["bulk"]["outbox_directory"]
    first_post, second_post = fleet.add_node("post-1", "post"), fleet.add_node("post-2", "post")
    engine.start_daemon()
    for post in (first_post, second_post):
        post.start_daemon()
        engine.wait_for_peers(post)
    source_directory = fleet.directory / "flight"
    source_directory.mkdir()
    for index in range(FILE_COUNT):
        (source_directory / f"{index}.log").write_bytes(os.urandom(100_000))
    first_post.set_link_state(False)
    send_files(engine, source_directory)
    require(len(second_post.list_inbox_files(engine.name)) == FILE_COUNT, "post-2 did not get the files")
    first_post.set_link_state(True)
    if not IS_CONTROL:
        engine.stop_daemon()
        engine.start_daemon()
    engine.wait_for_peers(first_post, second_post)
    summary = send_files(engine, source_directory)
    paths = [first_post.inbox_directory / engine.name / name for name in first_post.list_inbox_files(engine.name)]
    if not paths and summary["already_delivered_count"] == FILE_COUNT:
        return []
    marked_count = sum(REPEAT_ATTRIBUTE in os.listxattr(path) for path in paths)
    return [f"post-1 got {len(paths)} files again, {marked_count} marked, while post-2 was connected: {summary}"]


run_case(run_scenario)
