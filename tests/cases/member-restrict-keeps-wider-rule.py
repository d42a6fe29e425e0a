#!/usr/bin/env python3
"""After `kestrel ca restrict drone-3 --from pilot-3 'post-*'`, only those nodes may command drone-3.

Trigger: an earlier rule `restrict 'drone-*' --from 'pilot-*' 'post-*'`. --control omits that rule.
"""

from lib_member import IS_CONTROL, MAVLINK_PORT, count_obeyed_commands, run_case, wait_until


def check_restriction(network):
    authority = network.add_authority("ca")
    post, drone, other_pilot, own_pilot = (
        network.add_node(name).join_mesh().install_certificate(authority, name.split("-")[0])
        for name in ("post-1", "drone-3", "pilot-1", "pilot-3")
    )
    for node in network.nodes:
        node.write_config([authority.format_file()]).start_daemon()
    drone.wait_for_contact(post, other_pilot, own_pilot)
    autopilot = drone.open_socket(MAVLINK_PORT)
    wait_until(lambda: count_obeyed_commands(other_pilot, drone, autopilot, 5) == 5, "the commands of pilot-1")

    if not IS_CONTROL:
        post.apply_policy(authority.run_ca("restrict", "drone-*", "--from", "pilot-*", "post-*").stdout)
    result = authority.run_ca("restrict", "drone-3", "--from", "pilot-3", "post-*")
    print(f"stderr of ca restrict: {result.stderr!r}")
    print(post.apply_policy(result.stdout))
    print(authority.run_ca("list").stdout.split("\n\n")[-1], end="")
    wait_until(lambda: drone.list_policy_versions() == post.list_policy_versions(), "the policy on drone-3")

    own_count = count_obeyed_commands(own_pilot, drone, autopilot)
    other_count = count_obeyed_commands(other_pilot, drone, autopilot)
    print(f"delivered of 50 commands: pilot-3 {own_count}, pilot-1 {other_count}")
    if own_count < 40:
        raise RuntimeError(f"only {own_count} of 50 commands of pilot-3 were delivered")
    return [f"drone-3 accepted {other_count} of 50 commands from pilot-1; expected 0"] if other_count else []


run_case(check_restriction)
