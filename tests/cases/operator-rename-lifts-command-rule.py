#!/usr/bin/env python3
"""After `kestrel ca restrict`, only the named nodes may command the target until `--clear`.

drone-3 is restricted to the post, and then renamed with its directory. It must still refuse the pilot, or else
`kestrel fleet` must warn that the rule no longer applies. --control does not rename it.
"""

import time

from lib_fleet_file import BIN_DIRECTORY, IS_CONTROL, count_datagrams, require, run_case, run_command, send_datagrams


def run_scenario(fleet):
    fleet.tables["rule"] = [{"class": "command", "protocol": "udp", "ports": 9000}]
    post, drone = fleet.add_node("post-1", 1, role="post"), fleet.add_node("drone-3", 3, role="drone")
    pilot = fleet.add_node("pilot-9", 9, role="pilot")
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is post)
    fleet.start_nodes()
    receiver, authority = drone.open_socket(port=9000), fleet.output_directory / "ca"

    def count_commands():
        time.sleep(4)
        send_datagrams(pilot, drone.address, 9000, 50, size=30, interval_s=0.02)
        return count_datagrams(receiver)

    require(count_commands() > 45, "the pilot could not command at first")
    run_command(BIN_DIRECTORY / "kestrel", "ca", "restrict", "--directory", authority, "drone-3", "--from", "post-1")
    require(post.run_cli("policy", "apply", authority / "policy").returncode == 0, "policy apply")
    require(count_commands() == 0, "the rule had no effect")
    if not IS_CONTROL:
        (fleet.output_directory / "drone-3").rename(fleet.output_directory / "drone-4")
        drone.table["name"] = "drone-4"
    warnings = fleet.generate_configs()["warnings"]
    for node in fleet.nodes:
        node.deploy_config()
        node.reload_daemon()
    command_count = count_commands()
    if command_count > 0 and not warnings:
        return [f"the drone accepted {command_count} of the pilot's 50 commands, and nothing warned of it"]
    return []


run_case(run_scenario)
