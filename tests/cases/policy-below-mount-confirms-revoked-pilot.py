#!/usr/bin/env python3
"""Promise M14 and docs/security.md: a drone whose disk is not mounted obeys no revoked pilot without a [[peer]] table.

At one boot the drone's state disk is mounted late, over a writable directory. The pilot is then revoked, and the drone
stores that. At a later boot the disk is missing and no post is in range. --control mounts it in time at the first boot.
"""

import time

from lib_fleet_file import BIN_DIRECTORY, IS_CONTROL, count_datagrams, require, run_case, run_command, send_datagrams


def run_scenario(fleet):
    fleet.tables["rule"] = [{"class": "command", "protocol": "udp", "ports": 9000}]
    post, drone = fleet.add_node("post-1", 1, role="post"), fleet.add_node("drone-3", 3, role="drone")
    pilot = fleet.add_node("pilot-9", 9, role="pilot")
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is post)
    data_directory = drone.directory / "data"
    data_directory.mkdir()
    fleet.mount_directory("--bind", data_directory, drone.state_directory if IS_CONTROL else data_directory)
    fleet.start_nodes()
    require("pilot-9" not in drone.config_path.read_text(), "the drone has a table for the pilot")
    receiver, authority = drone.open_socket(port=9000), fleet.output_directory / "ca"

    def count_commands():
        time.sleep(4)
        send_datagrams(pilot, drone.address, 9000, 50, size=30, interval_s=0.02)
        return count_datagrams(receiver)

    require(count_commands() > 45, "the pilot could not command at first")
    if not IS_CONTROL:
        fleet.mount_directory("--bind", data_directory, drone.state_directory)
    run_command(BIN_DIRECTORY / "kestrel", "ca", "revoke", "--directory", authority, "pilot-9")
    require(post.run_cli("policy", "apply", authority / "policy").returncode == 0, "policy apply")
    require(count_commands() == 0, "the revocation had no effect")
    post.stop_daemon()
    drone.stop_daemon()
    drone.reboot_host()
    run_command("umount", drone.state_directory)
    drone.start_daemon()
    pilot.restart_daemon()
    count = count_commands()
    print([alert["message"] for alert in drone.get_status()["alerts"]])
    return [f"the drone accepted {count} of the revoked pilot's 50 commands"] if count else []


run_case(run_scenario)
