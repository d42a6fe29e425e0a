#!/usr/bin/env python3
"""A policy that is applied on any one node spreads, and a spare with a new key takes the name and the address.

The pilot's vehicle is stolen. The operator follows "Replace a key" in docs/configuration.md: deletes the key files,
runs `kestrel fleet`, copies the new directory to the spare, and applies the policy there.
--control applies the policy on the post instead.
"""

import time

from lib_member import (
    IS_CONTROL,
    MAVLINK_PORT,
    count_obeyed_commands,
    deploy_fleet_files,
    generate_fleet,
    run_case,
    wait_until,
)


def check_replacement(network):
    post, drone, stolen = (network.add_node(name).join_lte() for name in ("post-1", "drone-1", "pilot-1"))
    generate_fleet(network, {post: "post", drone: "drone", stolen: "pilot"})
    for node in (post, drone, stolen):
        deploy_fleet_files(node).start_daemon()
    drone.wait_for_contact(post, stolen)
    autopilot = drone.open_socket(MAVLINK_PORT)
    wait_until(lambda: count_obeyed_commands(stolen, drone, autopilot, 5) == 5, "the commands of pilot-1")

    spare = network.add_node("pilot-1").join_lte()
    spare.address = stolen.address
    for name in ("private.key", "public.key"):
        (network.directory / "nodes/pilot-1" / name).unlink()
    authority = generate_fleet(network, {post: "post", drone: "drone", spare: "pilot"})
    deploy_fleet_files(spare).start_daemon()
    print((post if IS_CONTROL else spare).apply_policy((authority.directory / "policy").read_text()))
    time.sleep(30)
    spare.can_ping(drone)
    spare_count = count_obeyed_commands(spare, drone, autopilot)
    stolen_count = count_obeyed_commands(stolen, drone, autopilot)
    print(f"30 s later, policies: the post {post.list_policy_versions()}, the drone {drone.list_policy_versions()}")
    print(f"commands delivered of 50: the spare's {spare_count}, the stolen vehicle's {stolen_count}")
    print(*(line for line in post.read_log().splitlines() if "refused" in line), sep="\n")
    violations = [f"the drone accepted {stolen_count} of 50 commands from the revoked key"] if stolen_count else []
    return violations + ([f"only {spare_count} of 50 commands of the spare were delivered"] if spare_count < 40 else [])


run_case(check_replacement)
