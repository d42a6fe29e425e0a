#!/usr/bin/env python3
"""A drone obeys a permitted pilot at once if a post has confirmed its policy.

A post, a drone and a pilot are connected and trust two authorities. Each then reloads with a certificate of the second
one. The drone must still obey the pilot. --control renews the certificates with the first authority.
"""

import json
import re
import time

from lib_fleet_file import BIN_DIRECTORY, IS_CONTROL, count_datagrams, require, run_case, run_command, send_datagrams


def run_authority(directory, command, *arguments):
    return run_command(BIN_DIRECTORY / "kestrel", "ca", command, "--directory", directory, *arguments).stdout


def run_scenario(fleet):
    fleet.tables["rule"] = [{"class": "command", "protocol": "udp", "ports": 9000}]
    post, drone = fleet.add_node("post-1", 1, role="post"), fleet.add_node("drone-3", 3, role="drone")
    pilot = fleet.add_node("pilot-9", 9, role="pilot")
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is post)
    fleet.start_nodes()
    receiver = drone.open_socket(port=9000)
    authorities = [fleet.directory / "successor", fleet.output_directory / "ca"]
    run_authority(authorities[0], "init")

    def count_commands(delay_s):
        time.sleep(delay_s)
        send_datagrams(pilot, drone.address, 9000, 50, size=30, interval_s=0.02)
        return count_datagrams(receiver)

    for node in fleet.nodes:
        line = f"authority_files = {json.dumps([str(directory / 'ca.crt') for directory in authorities])}"
        node.config_path.write_text(re.sub("authority_files = .*", line, node.config_path.read_text()))
        node.reload_daemon()
    require(count_commands(4) > 45, "the pilot could not command at first")
    for node in fleet.nodes:
        public_key = (node.config_directory / "public.key").read_text().strip()
        arguments = ("--name", node.name, "--address", f"{node.address}/16", "--role", node.table["role"])
        certificate = run_authority(authorities[IS_CONTROL], "sign", *arguments, "--public-key", public_key)
        (node.config_directory / "node.crt").write_text(certificate)
        node.reload_daemon()
    counts = [count_commands(0), count_commands(30)]
    print(f"counts={counts} post={drone.run_cli('wait', 'post-1', '--timeout', 1).returncode}")
    return [f"at once and 30 s later, {counts} of the pilot's 50 commands arrived"] if min(counts) <= 45 else []


run_case(run_scenario)
