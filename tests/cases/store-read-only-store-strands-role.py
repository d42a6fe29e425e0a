#!/usr/bin/env python3
"""A store that cannot be written still sends its confirmed messages.

Out of range, a vehicle confirms five messages to the role and five to post-1. Its daemon restarts on a disk that has
become read-only, and post-1 comes into range. All ten must arrive within 45 s. --control leaves the disk writable.
"""

from lib_certified_store import IS_CONTROL, run_case, run_command, wait_until

MESSAGE_COUNT, TIMEOUT_S = 5, 45


def run_scenario(fleet):
    engine, post = fleet.add_node("engine-7"), fleet.add_node("post-1", "post")
    fleet.mount_tmpfs(engine.state_directory, 256 << 20)
    post.start_daemon()
    engine.start_daemon()
    engine.wait_for_peers(post)
    post.stop_daemon()
    engine.stop_daemon()
    engine.start_daemon()
    for index in range(MESSAGE_COUNT):
        engine.post_message("post", "to-role", b"%d" % index)
        engine.post_message(post.name, "to-name", b"%d" % index)
    engine.stop_daemon()
    if not IS_CONTROL:
        run_command("mount", "-o", "remount,ro", engine.state_directory)
    engine.start_daemon()
    post.start_daemon()
    engine.wait_for_peers(post)
    if wait_until(lambda: post.get_bulk_counts()["inbox"] == 2 * MESSAGE_COUNT, TIMEOUT_S, 0.5):
        return []
    counts = {stream: len(post.drain_inbox(engine.name, stream, 0)) for stream in ("to-name", "to-role")}
    return [f"after {TIMEOUT_S} s the connected post has {counts} of {MESSAGE_COUNT} each"]


run_case(run_scenario)
