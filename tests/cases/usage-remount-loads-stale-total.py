#!/usr/bin/env python3
"""A metered link's monthly total survives restarts and is the bytes that crossed it.

At one boot the state disk is mounted late, over a writable directory. 6 MB then cross the link, and the daemon
restarts. Later the disk is unmounted for 3 s, with its files unchanged. --control leaves the disk mounted.
"""

import time

from lib_fleet_file import IS_CONTROL, run_case, run_command, send_datagrams


def run_scenario(fleet):
    post, engine = fleet.add_node("post-1", 1, role="post"), fleet.add_node("engine-2", 2)
    post.attach_link("lte", has_endpoint=True)
    engine.attach_link("lte", metered=True, allowance_bytes=10_000_000)
    data_directory = engine.directory / "data"
    data_directory.mkdir()
    fleet.mount_directory("--bind", data_directory, data_directory)  # Creates the private mount namespace.
    fleet.start_nodes()
    post.open_socket(port=9000)

    def send_traffic(count):
        send_datagrams(engine, post.address, 9000, count)
        time.sleep(3)

    send_traffic(200)
    fleet.mount_directory("--bind", data_directory, engine.state_directory)
    send_traffic(5500)
    engine.restart_daemon()
    engine.wait_for_peers("post-1")
    send_traffic(200)
    print("before", engine.get_link_usage("lte"))
    if not IS_CONTROL:
        run_command("umount", "--lazy", engine.state_directory)
    time.sleep(3)
    if not IS_CONTROL:
        run_command("mount", "--bind", data_directory, engine.state_directory)
    send_traffic(200)
    engine.restart_daemon()
    usage, interface_bytes = engine.get_link_usage("lte"), engine.get_interface_bytes("lte")
    print(f"usage={usage} interface_bytes={interface_bytes}")
    if usage["used_bytes"] < 0.9 * interface_bytes:
        return [f"the total is {usage['used_bytes']} bytes, and {interface_bytes} crossed the interface"]
    return []


run_case(run_scenario)
