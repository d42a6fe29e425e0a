#!/usr/bin/env python3
"""A revocation is permanent, and the daemon may start before its disk.

A drone has stored the revocation of a pilot. It restarts out of the post's range while the state directory's disk is
not mounted, and the disk is mounted 2 s later. The daemon never reads `policy` again, so the revoked pilot connects and
commands the drone, although the store has opened. --control mounts the disk before the start.
"""

import time

from lib_fleet_file import BIN_DIRECTORY, IS_CONTROL, count_datagrams, run_case, run_command, send_datagrams, wait_until
from lib_operator import require


def count_commands(pilot, drone, receiver):
    send_datagrams(pilot, drone.address, 9000, 100, size=30, interval_s=0.02)
    return count_datagrams(receiver)


def get_revoked_count(node):
    return sum(policy["revoked_count"] for policy in node.get_status()["membership"]["policies"])


def run_scenario(fleet):
    fleet.tables["rule"] = [{"class": "command", "protocol": "udp", "ports": 9000}]
    post, drone = fleet.add_node("post-1", 1, role="post"), fleet.add_node("drone-3", 3, role="drone")
    pilot = fleet.add_node("pilot-9", 9, role="pilot")
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is drone)
    data_directory = drone.directory / "data"
    data_directory.mkdir()
    fleet.mount_directory("-t", "tmpfs", "-o", "ro", "root", drone.disk)
    fleet.mount_directory("--bind", data_directory, drone.disk)
    fleet.start_nodes()
    receiver = drone.open_socket(port=9000)
    time.sleep(2)
    require(count_commands(pilot, drone, receiver) > 90, "the pilot could not command before its revocation")

    arguments = ("ca", "revoke", "--directory", fleet.output_directory / "ca", "pilot-9")
    policy_path = fleet.directory / "revocation"
    policy_path.write_text(run_command(BIN_DIRECTORY / "kestrel", *arguments).stdout)
    require(post.run_cli("policy", "apply", policy_path).returncode == 0, "`kestrel policy apply` failed")
    require(wait_until(lambda: get_revoked_count(drone) == 1, 10), "the revocation did not reach the drone")
    time.sleep(1)
    require(count_commands(pilot, drone, receiver) == 0, "the revoked pilot could command before the restart")
    post.stop_daemon()
    drone.stop_daemon()

    if not IS_CONTROL:
        run_command("umount", drone.disk)
    drone.start_daemon()
    time.sleep(2)
    if not IS_CONTROL:
        run_command("mount", "--bind", data_directory, drone.disk)
    require(wait_until(lambda: drone.get_status()["bulk"]["available"], 30), "the store did not open")
    time.sleep(15)
    command_count, revoked_count = count_commands(pilot, drone, receiver), get_revoked_count(drone)
    alerts = [alert["message"] for alert in drone.get_status()["alerts"]]
    drone.restart_daemon()
    stored_count = get_revoked_count(drone)
    print(f"command_count={command_count} revoked_count={revoked_count} after a restart={stored_count} alerts={alerts}")
    violations = []
    if command_count > 0 or revoked_count != 1:
        violations.append(f"15 s after the store opened, {command_count} of the revoked pilot's 100 commands arrived")
    if stored_count != 1:
        violations.append("the stored revocation was overwritten")
    return violations


run_case(run_scenario)
