#!/usr/bin/env python3
"""A node remembers its certified peers, and no overlay packet leaves unencrypted.

The post starts before its disk is mounted, and meets a new vehicle with a LAN. The disk is then mounted. 15 s later the
vehicle is out of range and the post restarts. It must still route that LAN into the tunnel and store messages for the
vehicle. --control mounts the disk before the start.
"""

import time

from lib_fleet_file import IS_CONTROL, require, run_case, run_command, wait_until


def run_scenario(fleet):
    post, engine = fleet.add_node("post-1", 1, role="post"), fleet.add_node("engine-2", 2)
    known_vehicle = fleet.add_node("engine-3", 3)
    new_vehicle = fleet.add_node("engine-7", 7, lan_prefixes=["192.168.7.0/24"])
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is post)
    post.run_ip("route add default via 10.100.0.254")
    data_directory = post.directory / "data"
    data_directory.mkdir()
    fleet.mount_directory("-t", "tmpfs", "-o", "ro", "root", post.disk)
    fleet.mount_directory("--bind", data_directory, post.disk)
    fleet.start_nodes(nodes=[post, engine])
    fleet.generate_configs()
    known_vehicle.deploy_config()
    known_vehicle.start_daemon()
    post.wait_for_peers("engine-3")
    time.sleep(1)
    post.stop_daemon()

    if not IS_CONTROL:
        run_command("umount", post.disk)
    post.start_daemon()
    new_vehicle.deploy_config()
    new_vehicle.start_daemon()
    post.wait_for_peers("engine-3", "engine-7")
    time.sleep(2)
    if not IS_CONTROL:
        run_command("mount", "--bind", data_directory, post.disk)
    require(wait_until(lambda: post.get_status()["bulk"]["available"], 30), "the store did not open")
    time.sleep(15)
    post.set_link_reachable("mesh", False)
    post.restart_daemon()
    time.sleep(2)
    route = post.run_ip("route get 192.168.7.5").splitlines()[0]
    status = post.send_request("POST", "/v1/outbox/engine-7/orders", b"order", timeout_s=20)[0]
    if "kestrel0" not in route or status != 201:
        return [f"after the restart, a POST for engine-7 returned {status}, and the route of its LAN is {route!r}"]
    return []


run_case(run_scenario)
