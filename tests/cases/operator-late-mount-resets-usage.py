#!/usr/bin/env python3
"""A metered link's total survives restarts, and the daemon may start before its disk is mounted.

The allowance is spent. The daemon restarts while the state directory's disk is not mounted, and the disk is mounted
2 s later. The daemon never reads `usage` again and overwrites it, so the total is lost and uploads use the link again.
--control mounts the disk before the start.
"""

import time

from lib_fleet_file import IS_CONTROL, run_case, run_command, wait_until
from lib_operator import require


def run_scenario(fleet):
    post, engine = fleet.add_node("post-1", 1, role="post"), fleet.add_node("engine-7", 7)
    post.attach_link("lte", has_endpoint=True)
    engine.attach_link("lte", metered=True, allowance_bytes=3_000_000)
    data_directory = engine.directory / "data"
    data_directory.mkdir()
    fleet.mount_directory("-t", "tmpfs", "-o", "ro", "root", engine.disk)
    fleet.mount_directory("--bind", data_directory, engine.disk)
    fleet.start_nodes()
    engine.post_message("post-1", "logs", bytes(4_000_000))
    require(wait_until(lambda: engine.get_link_usage("lte")["state"] == "spent", 10), "the allowance was not spent")
    time.sleep(1)
    expected_bytes = engine.get_link_usage("lte")["used_bytes"]
    engine.stop_daemon()

    if not IS_CONTROL:
        run_command("umount", engine.disk)
    engine.start_daemon()
    time.sleep(2)
    if not IS_CONTROL:
        run_command("mount", "--bind", data_directory, engine.disk)
    require(wait_until(lambda: engine.get_status()["bulk"]["available"], 30), "the store did not open")
    time.sleep(11)
    engine.post_message("post-1", "later", bytes(1_000_000))
    message_count = len(post.drain_inbox("engine-7", "later", 3, 1))
    engine.restart_daemon()
    usage = engine.get_link_usage("lte")
    print(f"expected_bytes={expected_bytes} usage={usage} message_count={message_count}")
    violations = []
    if usage["used_bytes"] < expected_bytes:
        violations.append(f"used_bytes fell from {expected_bytes} to {usage['used_bytes']}")
    if message_count > 0:
        violations.append("a message of 1 MB crossed the link after its allowance was spent")
    return violations


run_case(run_scenario)
