#!/usr/bin/env python3
"""After `kestrel ca restrict`, only the named nodes may command the target.

The authority is backed up with the rule "drone-3 only from post-1", then adds pilot-9 to that rule, and is restored.
The operator revokes two engines, runs `ca restrict drone-3 --from post-1` and applies its output. The drone must then
refuse the pilot. --control does not restore the authority.
"""

import shutil
import time

from lib_fleet_file import BIN_DIRECTORY, IS_CONTROL, count_datagrams, require, run_case, run_command, send_datagrams


def run_scenario(fleet):
    fleet.tables["rule"] = [{"class": "command", "protocol": "udp", "ports": 9000}]
    fleet.add_node("post-1", 1, role="post")
    drone, pilot = fleet.add_node("drone-3", 3, role="drone"), fleet.add_node("pilot-9", 9, role="pilot")
    fleet.add_node("engine-7", 7)
    fleet.add_node("engine-8", 8)
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is drone)
    fleet.start_nodes()
    receiver = drone.open_socket(port=9000)
    authority, backup = fleet.output_directory / "ca", fleet.directory / "backup"

    def run_authority(directory, command, *arguments):
        return run_command(BIN_DIRECTORY / "kestrel", "ca", command, "--directory", directory, *arguments).stdout

    def restrict_drone(directory, *sources):
        policy = run_authority(directory, "restrict", "drone-3", "--from", *sources)
        output = drone.run_cli("policy", "apply", "-", input=policy).stdout.strip()
        time.sleep(2)
        send_datagrams(pilot, drone.address, 9000, 50, size=30, interval_s=0.02)
        return output, count_datagrams(receiver)

    restrict_drone(authority, "post-1")
    shutil.copytree(authority, backup)
    require(restrict_drone(authority, "post-1", "pilot-9")[1] > 45, "the permitted pilot could not command")
    directory = authority if IS_CONTROL else backup
    for name in ("engine-7", "engine-8"):
        run_authority(directory, "revoke", name)
    output, command_count = restrict_drone(directory, "post-1")
    print(f"output={output!r} rule={run_authority(directory, 'list').splitlines()[-1]!r}")
    return [f"the drone accepted {command_count} of the pilot's 50 commands"] if command_count > 0 else []


run_case(run_scenario)
