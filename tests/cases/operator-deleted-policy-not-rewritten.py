#!/usr/bin/env python3
"""A revocation is permanent, and a node whose policy is not stored raises an alert.

A drone's state directory is emptied under the running daemon, as when an empty disk is mounted there. The store opens
again. 15 s later the drone must have stored its policy or have an alert, and after a restart out of the post's range it
must refuse the revoked pilot. --control leaves the directory alone.
"""

import time

from lib_fleet_file import (
    BIN_DIRECTORY,
    IS_CONTROL,
    count_datagrams,
    require,
    run_case,
    run_command,
    send_datagrams,
)


def run_scenario(fleet):
    fleet.tables["rule"] = [{"class": "command", "protocol": "udp", "ports": 9000}]
    post, drone = fleet.add_node("post-1", 1, role="post"), fleet.add_node("drone-3", 3, role="drone")
    pilot = fleet.add_node("pilot-9", 9, role="pilot")
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is drone)
    # The daemons must start in the mount namespace that will get the empty disk.
    fleet.mount_directory("--bind", fleet.directory, fleet.directory)
    fleet.start_nodes()
    receiver = drone.open_socket(port=9000)
    run_command(BIN_DIRECTORY / "kestrel", "ca", "revoke", "--directory", fleet.output_directory / "ca", "pilot-9")
    require(drone.run_cli("policy", "apply", fleet.output_directory / "ca/policy").returncode == 0, "policy apply")
    time.sleep(2)
    if not IS_CONTROL:
        fleet.mount_directory("-t", "tmpfs", "disk", drone.state_directory)
    time.sleep(15)
    require(drone.get_status()["bulk"]["available"], "the store did not open")
    alerts = [alert["message"] for alert in drone.get_status()["alerts"]]
    post.stop_daemon()
    drone.restart_daemon()
    time.sleep(4)
    send_datagrams(pilot, drone.address, 9000, 50, size=30, interval_s=0.02)
    command_count = count_datagrams(receiver)
    if command_count > 0 and not any("policy" in alert for alert in alerts):
        return [f"the drone accepted {command_count} of the revoked pilot's 50 commands; earlier alerts: {alerts}"]
    return []


run_case(run_scenario)
