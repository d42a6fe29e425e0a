#!/usr/bin/env python3
"""Unacknowledged messages for the role reach another post when the carrier's store has failed.

post-1 holds five unread messages, and restarts on a read-only disk, so its reader gets 503. It stays reachable. The
connected post-2 must get the messages within 75 s. --control leaves post-1 stopped.
"""

from lib_certified_store import IS_CONTROL, run_case, run_command, wait_until
from lib_operator import require

MESSAGE_COUNT, TIMEOUT_S = 5, 75


def run_scenario(fleet):
    engine = fleet.add_node("engine-7")
    first_post, second_post = fleet.add_node("post-1", "post"), fleet.add_node("post-2", "post")
    fleet.mount_tmpfs(first_post.state_directory, 64 << 20)
    first_post.start_daemon()
    engine.start_daemon()
    engine.wait_for_peers(first_post)
    for index in range(MESSAGE_COUNT):
        engine.post_message("post", "logs", b"%d" % index)
    require(wait_until(lambda: engine.get_bulk_counts()["delivered"] == MESSAGE_COUNT, 20), "no delivery")
    first_post.stop_daemon()
    run_command("mount", "-o", "remount,ro", first_post.state_directory)
    if not IS_CONTROL:
        first_post.start_daemon()
        engine.wait_for_peers(first_post)
        status = first_post.send_request("GET", f"/v1/inbox/{engine.name}/logs")[0]
        require(status == 503, f"the inbox of post-1 answered {status}, expected 503")
    second_post.start_daemon()
    engine.wait_for_peers(second_post)
    if wait_until(lambda: second_post.get_bulk_counts()["inbox"] == MESSAGE_COUNT, TIMEOUT_S, 0.5):
        return []
    return [f"no reader can get the messages after {TIMEOUT_S} s; the sender reports {engine.get_bulk_counts()}"]


run_case(run_scenario)
