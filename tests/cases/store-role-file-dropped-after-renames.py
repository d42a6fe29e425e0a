#!/usr/bin/env python3
"""The outbox keeps a file for the role until a reader has moved or deleted it, and the next post gets it.

A vehicle that post-1 first knew as spare-1 becomes engine-7, sends a file that nobody reads, and is renamed to
engine-17. post-1 is then destroyed, and post-2 must get the file. --control leaves the second rename out.
"""

import signal
import time

from lib_certified_store import IS_CONTROL, run_case, wait_until
from lib_operator import require


def rename_node(node, name, post):
    node.name = name
    node.sign_certificate()
    node.reload_daemon()
    post.wait_for_peers(node)


def run_scenario(fleet):
    engine = fleet.add_node("spare-1")
    first_post, second_post = fleet.add_node("post-1", "post"), fleet.add_node("post-2", "post")
    first_post.start_daemon()
    engine.start_daemon()
    engine.wait_for_peers(first_post)
    # The first file from any node creates the post's ledger.
    require(engine.run_cli("send", "--to", "post", engine.directory / "node.crt").returncode == 0, "send failed")
    rename_node(engine, "engine-7", first_post)
    engine.add_outbox_file("post", "survey.log", b"survey")
    require(wait_until(lambda: engine.get_json("/v1/files")["kept_count"] == 1, 20), "the file is not kept")
    if not IS_CONTROL:
        rename_node(engine, "engine-17", first_post)
    time.sleep(10)
    require(first_post.list_inbox_files("engine-7") == ["survey.log"], "the file has left the inbox of post-1")
    kept_count = engine.get_json("/v1/files")["kept_count"]
    first_post.stop_daemon(signal.SIGKILL)
    second_post.start_daemon()
    engine.wait_for_peers(second_post)
    if wait_until(lambda: second_post.list_inbox_files(engine.name) == ["survey.log"], 25):
        return []
    return [f"post-2 did not get the unread file; kept_count was {kept_count} before post-1 was destroyed"]


run_case(run_scenario)
