#!/usr/bin/env python3
"""`kestrel policy apply` says what is in force.

An authority that was restored from a backup gives drone-3 to pilot-9, in a policy with an earlier version than the
drone's. The output must not say that the rules are left out while the pilot's commands are accepted.
--control does not restore the authority.
"""

import shutil
import time

from lib_fleet_file import BIN_DIRECTORY, IS_CONTROL, count_datagrams, require, run_case, run_command, send_datagrams


def run_scenario(fleet):
    fleet.tables["rule"] = [{"class": "command", "protocol": "udp", "ports": 9000}]
    fleet.add_node("post-1", 1, role="post")
    drone, pilot = fleet.add_node("drone-3", 3, role="drone"), fleet.add_node("pilot-9", 9, role="pilot")
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is drone)
    fleet.start_nodes()
    receiver = drone.open_socket(port=9000)
    authority, backup = fleet.output_directory / "ca", fleet.directory / "backup"
    shutil.copytree(authority, backup)

    def restrict_drone(directory, source):
        run_command(BIN_DIRECTORY / "kestrel", "ca", "restrict", "--directory", directory, "drone-3", "--from", source)
        output = drone.run_cli("policy", "apply", directory / "policy").stdout.strip()
        time.sleep(2)
        send_datagrams(pilot, drone.address, 9000, 50, size=30, interval_s=0.02)
        return output, count_datagrams(receiver)

    restrict_drone(authority, "post-1")
    require(restrict_drone(authority, "post-*")[1] == 0, "the first rules had no effect")
    output, command_count = restrict_drone(authority if IS_CONTROL else backup, "pilot-9")
    print(f"output={output!r} command_count={command_count}")
    if command_count > 0 and "not its command rules" in output:
        return [f"{command_count} of 50 commands arrived after the output {output!r}"]
    return []


run_case(run_scenario)
