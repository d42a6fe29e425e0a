#!/usr/bin/env python3
"""`kestrel doctor` exits with 1 only on a failure.

A vehicle with `lan_prefixes` is revoked as documented, with no edit on the other nodes. Its prefix is then rightly
not routed, and `doctor` on the post must not report a conflicting route. --control gives the vehicle no LAN.
"""

import json
import time

from lib_fleet_file import BIN_DIRECTORY, IS_CONTROL, require, run_case, run_command


def list_route_failures(node):
    findings = json.loads(node.run_cli("--json", "doctor", node.config_path).stdout)["findings"]
    return [finding for finding in findings if finding["check"] == "routes" and finding["state"] == "failing"]


def run_scenario(fleet):
    post = fleet.add_node("post-1", 1, role="post")
    fleet.add_node("engine-2", 2)
    fleet.add_node("engine-7", 7, **({} if IS_CONTROL else {"lan_prefixes": ["192.168.7.0/24"]}))
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is post)
    fleet.start_nodes()
    require(not list_route_failures(post), "doctor failed before the revocation")
    run_command(BIN_DIRECTORY / "kestrel", "ca", "revoke", "--directory", fleet.output_directory / "ca", "engine-7")
    require(post.run_cli("policy", "apply", fleet.output_directory / "ca/policy").returncode == 0, "policy apply")
    time.sleep(2)
    return [f"{finding['message']}; {finding['remedy']}" for finding in list_route_failures(post)]


run_case(run_scenario)
