#!/usr/bin/env python3
"""A metered link's monthly total is the bytes that crossed it.

6 MB cross a link with an allowance of 10 MB. The state directory's disk is then unmounted for 3 s and mounted again,
with its files unchanged. The total must not rise. --control leaves the disk mounted.
"""

import time

from lib_fleet_file import IS_CONTROL, run_case, run_command, send_datagrams


def run_scenario(fleet):
    post, engine = fleet.add_node("post-1", 1, role="post"), fleet.add_node("engine-2", 2)
    post.attach_link("lte", has_endpoint=True)
    engine.attach_link("lte", metered=True, allowance_bytes=10_000_000)
    data_directory = engine.directory / "data"
    data_directory.mkdir()
    fleet.mount_directory("-t", "tmpfs", "-o", "ro", "root", engine.disk)
    fleet.mount_directory("--bind", data_directory, engine.disk)
    fleet.start_nodes()
    post.open_socket(port=9000)
    send_datagrams(engine, post.address, 9000, 5500)
    time.sleep(4)
    if not IS_CONTROL:
        run_command("umount", "--lazy", engine.disk)
    time.sleep(3)
    if not IS_CONTROL:
        run_command("mount", "--bind", data_directory, engine.disk)
    time.sleep(4)
    usage, interface_bytes = engine.get_link_usage("lte"), engine.get_interface_bytes("lte")
    print(f"usage={usage} interface_bytes={interface_bytes}")
    if usage["used_bytes"] > 1.05 * interface_bytes:
        return [f"the total is {usage['used_bytes']} bytes, and {interface_bytes} crossed the interface"]
    return []


run_case(run_scenario)
