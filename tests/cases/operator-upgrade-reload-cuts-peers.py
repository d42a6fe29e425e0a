#!/usr/bin/env python3
"""The changelog's steps upgrade a 0.2.0 fleet, and traffic continues through a reload.

All nodes run 0.3.0 with their 0.2.0 configurations. Step 4 runs `kestrel fleet`, copies each directory and reloads. The
new files have no [[peer]] table for a pair without a post, so a reloaded node drops every vehicle that has not been
reloaded yet: no command arrives, a POST gets 404, and the reloaded node's status says that P1 holds for every peer.
--control uses `certificates = false` in step 4.
"""

import time

from lib_fleet_file import (
    BIN_DIRECTORY,
    IS_CONTROL,
    count_datagrams,
    get_previous_bin_directory,
    run_case,
    send_datagrams,
)
from lib_operator import require


def run_scenario(fleet):
    fleet.tables["rule"] = [{"class": "command", "protocol": "udp", "ports": 9000}]
    post, engine, drone = fleet.add_node("post-1", 1), fleet.add_node("engine-7", 7), fleet.add_node("drone-3", 3)
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is post)
    fleet.start_nodes(get_previous_bin_directory())
    for node in fleet.nodes:
        node.stop_daemon()
        node.bin_directory = BIN_DIRECTORY
        node.start_daemon()
    for node in fleet.nodes:
        node.wait_for_peers()
    receiver = drone.open_socket(port=9000)
    send_datagrams(engine, drone.address, 9000, 100, size=30, interval_s=0.02)
    require(count_datagrams(receiver) >= 95, "commands did not arrive after step 3")

    post.table["role"] = "post"
    if IS_CONTROL:
        fleet.tables["certificates"] = False
    fleet.generate_configs()
    for node in (post, engine):
        node.deploy_config()
        node.reload_daemon()
    time.sleep(5)
    send_datagrams(engine, drone.address, 9000, 250, size=30, interval_s=0.02)
    command_count = count_datagrams(receiver)
    post_status = engine.send_request("POST", "/v1/outbox/drone-3/logs", b"sample")[0]
    status = engine.get_status()
    print(f"command_count={command_count} POST={post_status} P1={status['promises'][0]} alerts={status['alerts']}")
    violations = []
    if command_count < 240:
        violations.append(f"{command_count} of 250 commands reached a node that has not been reloaded yet")
    if post_status != 201:
        violations.append(f"a POST to that node returned {post_status}")
    return violations


run_case(run_scenario)
