#!/usr/bin/env python3
"""After the changelog's steps, a fleet with certificates carries group voice to every member.

A post joins two meshes. All nodes run 0.3.0 with the files of 0.2.0's `kestrel fleet`, and group voice reaches
everyone. Step 4 adds certificates by a reload, which drops the [[peer]] tables between vehicles. Each node takes that
for a revocation, and discards those vehicles' group packets until it learns their certificates. In a large fleet it
never does for the other mesh, and no alert is raised.

`idle_peers = 8` makes 17 nodes a large fleet. --default-settings leaves it out and uses 53 nodes, 36 of them on one
mesh. --control restarts each daemon in step 4 instead of reloading it.
"""

import socket
import sys
import time

from lib_fleet_file import IS_CONTROL, count_datagrams, get_previous_bin_directory, run_case, wait_until
from lib_operator import require

GROUP_ADDRESS, VOICE_PORT, PACKET_COUNT = "239.192.41.1", 38801, 50
HAS_DEFAULT_SETTINGS = "--default-settings" in sys.argv
MESH_SIZES = {"north": 36, "south": 16} if HAS_DEFAULT_SETTINGS else {"north": 8, "south": 8}


def list_unreached_members(sockets, talker):
    """Returns the names of the members that receive under half of the talker's packets."""
    for udp_socket in sockets.values():
        count_datagrams(udp_socket, 0.001)
    for index in range(PACKET_COUNT):
        sockets[talker].sendto(bytes([index]) * 60, (GROUP_ADDRESS, VOICE_PORT))
        time.sleep(0.04)
    time.sleep(0.3)
    counts = {node: count_datagrams(udp_socket, 0.001) for node, udp_socket in sockets.items() if node is not talker}
    return [node.name for node, count in counts.items() if count < PACKET_COUNT / 2]


def run_scenario(fleet):
    fleet.tables["defaults"] = {"groups": [GROUP_ADDRESS]}
    post = fleet.add_node("post-1", 1)
    for medium, size in MESH_SIZES.items():
        post.attach_link(medium, has_endpoint=True)
        for index in range(len(fleet.nodes) + 1, len(fleet.nodes) + 1 + size):
            fleet.add_node(f"engine-{index}", index).attach_link(medium)
    talker = fleet.nodes[-1]
    fleet.generate_configs(get_previous_bin_directory())
    sockets = {}
    for node in fleet.nodes:
        node.deploy_config()
        node.start_daemon()
        sockets[node] = node.open_socket(port=VOICE_PORT)
        membership = socket.inet_aton(GROUP_ADDRESS) + socket.inet_aton(node.address)
        sockets[node].setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
    require(wait_until(lambda: not list_unreached_members(sockets, talker), 25), "group voice failed after step 3")

    post.table["role"] = "post"
    if not HAS_DEFAULT_SETTINGS:
        fleet.tables["defaults"]["idle_peers"] = 8
    fleet.generate_configs()
    for node in fleet.nodes:
        node.deploy_config()
        if IS_CONTROL:
            node.restart_daemon()
        else:
            node.reload_daemon()
    time.sleep(5)
    wait_until(lambda: not list_unreached_members(sockets, talker), 30)
    names = list_unreached_members(sockets, talker)
    alerts = {alert["message"] for node in fleet.nodes for alert in node.get_status()["alerts"]}
    print(f"unreached members={names} alerts={sorted(alerts)}")
    return [f"35 s after step 4, {len(names)} of {len(sockets) - 1} members get no group voice"] if names else []


run_case(run_scenario)
