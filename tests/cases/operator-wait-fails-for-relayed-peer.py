#!/usr/bin/env python3
"""`kestrel wait`, `status` and `doctor` tell whether the peers are reachable.

A post joins two meshes without loss, each with one vehicle, all from `kestrel fleet`. For 30 s after a vehicle learns
the other's certificate it seeks no route, yet reports it as "never heard": P1 is failing, `doctor` exits with 1, and
`kestrel wait --all` times out, because it pings only idle peers. --control first sends one `kestrel ping`.
"""

import time

from lib_fleet_file import IS_CONTROL, run_case, wait_until
from lib_operator import require


def run_scenario(fleet):
    post = fleet.add_node("post-1", 1, role="post")
    north, south = fleet.add_node("engine-2", 2), fleet.add_node("engine-4", 4)
    for node, medium in ((north, "north"), (south, "south")):
        post.attach_link(medium, has_endpoint=True)
        node.attach_link(medium)
    fleet.generate_configs()
    for node in fleet.nodes:
        node.deploy_config()
        node.start_daemon()
    post.wait_for_peers()
    wait_until(lambda: north.get_peer("engine-4"), 5)
    if IS_CONTROL:
        north.run_cli("ping", "engine-4")
    time.sleep(2)
    wait_result = north.run_cli("wait", "--all", "--timeout", 20)
    doctor_result = north.run_cli("doctor", north.config_path)
    status = north.get_status()
    require(north.run_cli("ping", "engine-4").returncode == 0, "engine-4 is not reachable")
    violations = []
    if wait_result.returncode != 0:
        violations.append(f"`kestrel wait --all` failed for a reachable peer: {wait_result.stderr.strip()}")
    if doctor_result.returncode != 0:
        violations.append("`kestrel doctor` exited with 1")
    if status["promises"][0]["state"] == "failing":
        violations.append(f"P1 is failing: {[alert['message'] for alert in status['alerts']]}")
    return violations


run_case(run_scenario)
