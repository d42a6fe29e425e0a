#!/usr/bin/env python3
"""A revocation is permanent.

A pilot is revoked with `ca revoke`, and stays in the fleet file. The authority is then lost, and replaced as
`kestrel fleet` advises. The pilot has its old key and none of the new files. The drone has a [[peer]] table for it, and
must still refuse its commands. --control keeps the authority.
"""

import shutil
import time

from lib_fleet_file import BIN_DIRECTORY, IS_CONTROL, count_datagrams, require, run_case, run_command, send_datagrams


def run_scenario(fleet):
    fleet.tables["rule"] = [{"class": "command", "protocol": "udp", "ports": 9000}]
    post, drone = fleet.add_node("post-1", 1, role="post"), fleet.add_node("drone-3", 3, role="drone")
    pilot = fleet.add_node("pilot-9", 9, role="pilot")
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is not pilot)
    fleet.start_nodes()
    receiver, authority = drone.open_socket(port=9000), fleet.output_directory / "ca"

    def count_commands():
        time.sleep(4)
        send_datagrams(pilot, drone.address, 9000, 50, size=30, interval_s=0.02)
        return count_datagrams(receiver)

    require(count_commands() > 45, "the pilot could not command at first")
    run_command(BIN_DIRECTORY / "kestrel", "ca", "revoke", "--directory", authority, "pilot-9")
    require(post.run_cli("policy", "apply", authority / "policy").returncode == 0, "policy apply")
    require(count_commands() == 0, "the revocation had no effect")
    if not IS_CONTROL:
        shutil.rmtree(authority)
        run_command(BIN_DIRECTORY / "kestrel", "ca", "init", "--directory", authority)
    warnings = fleet.generate_configs()["warnings"]
    for node in (post, drone):
        node.deploy_config()
        node.reload_daemon()
    time.sleep(5)
    command_count = count_commands()
    if command_count > 0 and not warnings:
        return [f"the drone accepted {command_count} of the revoked pilot's 50 commands, and nothing warned of it"]
    return []


run_case(run_scenario)
