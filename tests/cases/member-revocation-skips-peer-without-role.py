#!/usr/bin/env python3
"""A revocation applies to a key, and overrides a [[peer]] table.

The authority is made with `ca init --roles post pilot drone crew`. The drone also has a [[peer]] table for its
certified pilot, without a role, as `kestrel init` prints it. --control omits --roles.
"""

import time

from lib_member import IS_CONTROL, MAVLINK_PORT, count_obeyed_commands, run_case, run_kestrel, wait_until


def check_revocation(network):
    limits = () if IS_CONTROL else ("--roles", "post", "pilot", "drone", "crew")
    run_kestrel("ca", "init", "--directory", network.directory / "ca", *limits)
    authority = network.add_authority("ca")
    post, drone, pilot = (
        network.add_node(f"{role}-1").join_mesh().install_certificate(authority, role)
        for role in ("post", "drone", "pilot")
    )
    table = f'[[peer]]\nname = "pilot-1"\npublic_key = "{pilot.public_key}"\nallowed_ips = ["{pilot.address}/32"]\n'
    for node in network.nodes:
        node.write_config([authority.format_file()], tables=table if node is drone else "").start_daemon()
    drone.wait_for_contact(post, pilot)
    autopilot = drone.open_socket(MAVLINK_PORT)
    wait_until(lambda: count_obeyed_commands(pilot, drone, autopilot, 5) == 5, "the commands of pilot-1")

    print(post.apply_policy(authority.run_ca("revoke", "pilot-1").stdout))
    wait_until(lambda: drone.list_policy_versions() == [1], "the policy on the drone")
    time.sleep(5)
    print("peers that lack the policy:", post.get_status()["membership"]["peers_without_newest_policy"])
    command_count = count_obeyed_commands(pilot, drone, autopilot)
    print(f"commands of the revoked pilot that were delivered: {command_count} of 50")
    return [f"the drone accepted {command_count} of 50 commands from the revoked pilot"] if command_count else []


run_case(check_revocation)
