#!/usr/bin/env python3
"""An upgrade keeps policies and authorities, and a revocation is permanent.

The release in PREVIOUS_BIN_DIRECTORY (1ac82ca) revokes a pilot with `ca revoke` and `policy apply`, and removes an
engine with `kestrel fleet`. Only the post gets the new directory. After the upgrade, each node must start, the
drone must refuse the pilot, and the authority must open. --control runs the first part with BIN_DIRECTORY as well.
"""

import time

from lib_fleet_file import (
    BIN_DIRECTORY,
    IS_CONTROL,
    count_datagrams,
    get_previous_bin_directory,
    require,
    run_case,
    run_command,
    send_datagrams,
    wait_until,
)


def count_commands(pilot, drone, receiver):
    send_datagrams(pilot, drone.address, 9000, 100, size=30, interval_s=0.02)
    return count_datagrams(receiver)


def get_revoked_count(node):
    return sum(policy["revoked_count"] for policy in node.get_status()["membership"]["policies"])


def run_scenario(fleet):
    first_bin_directory = BIN_DIRECTORY if IS_CONTROL else get_previous_bin_directory()
    fleet.tables["rule"] = [{"class": "command", "protocol": "udp", "ports": 9000}]
    post, drone = fleet.add_node("post-1", 1, role="post"), fleet.add_node("drone-3", 3, role="drone")
    pilot, engine = fleet.add_node("pilot-9", 9, role="pilot"), fleet.add_node("engine-7", 7)
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is drone)
    fleet.start_nodes(first_bin_directory)
    receiver = drone.open_socket(port=9000)
    engine.stop_daemon()
    fleet.generate_configs(first_bin_directory, [post, drone, pilot])
    post.deploy_config()
    post.reload_daemon()
    authority_arguments = ("--directory", fleet.output_directory / "ca")
    run_command(first_bin_directory / "kestrel", "ca", "revoke", *authority_arguments, "pilot-9")
    require(post.run_cli("policy", "apply", fleet.output_directory / "ca/policy").returncode == 0, "policy apply")
    require(wait_until(lambda: get_revoked_count(drone) == 2, 10), "the revocations did not reach the drone")
    time.sleep(1)
    require(count_commands(pilot, drone, receiver) == 0, "the revoked pilot could command before the upgrade")

    violations = []
    for node in (post, drone, pilot):
        node.stop_daemon()
        node.bin_directory = BIN_DIRECTORY
    for node in (drone, pilot, post):
        try:
            node.start_daemon()
        except RuntimeError:
            violations.append(f"{node.name} does not start: {node.read_log().splitlines()[-1]}")
    if drone.process.poll() is None:
        time.sleep(4)
        command_count = count_commands(pilot, drone, receiver)
        if command_count > 0 or get_revoked_count(drone) != 2:
            violations.append(f"revoked_count={get_revoked_count(drone)}, and {command_count} of 100 commands arrived")
    for arguments in (("ca", "list", *authority_arguments), ("fleet", fleet.path)):
        result = run_command(BIN_DIRECTORY / "kestrel", *arguments, check=False)
        if result.returncode != 0:
            violations.append(f"`kestrel {arguments[0]}` exits with {result.returncode}: {result.stderr.strip()}")
    return violations


run_case(run_scenario)
