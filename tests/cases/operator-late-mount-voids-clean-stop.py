#!/usr/bin/env python3
"""After a clean reboot the inbox opens within 5 s if the peer is unreachable.

A vehicle with an unread message stops cleanly and reboots out of range, and its disk is mounted about 2 s after the
daemon's start. The message must be readable within 9 s of the store's opening. The case repeats this 8 times, because
the result depends on the phases of two polling threads. --control mounts the disk before the start.
"""

import time

from lib_fleet_file import IS_CONTROL, require, run_case, run_command, wait_until


def run_scenario(fleet):
    post, engine = fleet.add_node("post-1", 1, role="post"), fleet.add_node("engine-2", 2)
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is post)
    data_directory = engine.directory / "data"
    data_directory.mkdir()
    fleet.mount_directory("-t", "tmpfs", "-o", "ro", "root", engine.disk)
    fleet.mount_directory("--bind", data_directory, engine.disk)
    fleet.start_nodes()
    for index in range(8):
        post.post_message("engine-2", "orders", b"order")
        require(wait_until(lambda: engine.get_status()["bulk"]["usage"]["inbox"]["count"], 15), "no message arrived")
        time.sleep(1)
        engine.stop_daemon()
        engine.set_link_reachable("mesh", False)
        engine.reboot_host()
        if not IS_CONTROL:
            run_command("umount", engine.disk)
        engine.start_daemon()
        time.sleep(2 + 0.3 * index)
        if not IS_CONTROL:
            run_command("mount", "--bind", data_directory, engine.disk)
        require(wait_until(lambda: engine.get_status()["bulk"]["available"], 40), "the store did not open")
        if not engine.drain_inbox("post-1", "orders", 9, 1):
            alerts = [alert["message"] for alert in engine.get_status()["alerts"]]
            return [f"the inbox stayed closed after clean reboot {index + 1}: {alerts}"]
        engine.set_link_reachable("mesh", True)
        engine.wait_for_peers("post-1")
    return []


run_case(run_scenario)
