#!/usr/bin/env python3
"""A rule of `kestrel ca restrict` holds until --clear.

The authority's directory is restored from a backup that precedes the rule, and then revokes two other vehicles.
--control restores a backup that follows the rule.
"""

import shutil

from lib_member import IS_CONTROL, MAVLINK_PORT, count_obeyed_commands, run_case, wait_until


def check_restriction(network):
    authority = network.add_authority("ca")
    post, drone, pilot = (
        network.add_node(f"{role}-1").join_mesh().install_certificate(authority, role)
        for role in ("post", "drone", "pilot")
    )
    for node in network.nodes:
        node.write_config([authority.format_file()]).start_daemon()
    for name in ("engine-1", "engine-2"):
        network.add_node(name).install_certificate(authority, "crew")
    drone.wait_for_contact(post, pilot)
    autopilot = drone.open_socket(MAVLINK_PORT)
    wait_until(lambda: count_obeyed_commands(pilot, drone, autopilot, 5) == 5, "the commands of pilot-1")

    backup_directory = network.directory / "backup"
    shutil.copytree(authority.directory, backup_directory)
    post.apply_policy(authority.run_ca("restrict", "drone-1", "--from", "post-*").stdout)
    if IS_CONTROL:
        shutil.copytree(authority.directory, backup_directory, dirs_exist_ok=True)
    wait_until(lambda: count_obeyed_commands(pilot, drone, autopilot, 5) == 0, "the refusal of pilot-1")

    shutil.rmtree(authority.directory)
    backup_directory.rename(authority.directory)
    for name in ("engine-1", "engine-2"):
        print(post.apply_policy(authority.run_ca("revoke", name).stdout))
    # The manual's steps for a restored directory.
    shutil.copy(post.directory / "state/policy", authority.directory)
    print(post.apply_policy(authority.run_ca("revoke", "engine-2").stdout))
    wait_until(lambda: drone.list_policy_versions() == post.list_policy_versions(), "the policy on the drone")
    command_count = count_obeyed_commands(pilot, drone, autopilot)
    print(f"commands of pilot-1 that were delivered: {command_count} of 50")
    return [f"the drone accepted {command_count} of 50 commands from pilot-1; expected 0"] if command_count else []


run_case(check_restriction)
