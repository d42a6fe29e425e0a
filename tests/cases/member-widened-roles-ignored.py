#!/usr/bin/env python3
"""A role inside an authority's `roles` is granted, also if a reload has added it to that list.

The county's authority is limited to roles = ["guest"]. The operator adds "pilot" and "post", and reloads.
--control starts the daemons with the wider list, and reloads the same files.
"""

import time

from lib_member import IS_CONTROL, MAVLINK_PORT, count_obeyed_commands, run_case

LIMITS = 'prefixes = ["10.99.128.0/17"]\nnames = ["county-*"]\n'
NARROW_LIMITS = LIMITS + 'roles = ["guest"]\n'
WIDE_LIMITS = LIMITS + 'roles = ["guest", "pilot", "post"]\n'


def check_reload(network):
    own, county = network.add_authority("own"), network.add_authority("county")
    post = network.add_node("post-1").join_mesh().install_certificate(own, "post")
    drone = network.add_node("drone-1").join_mesh().install_certificate(own, "drone")
    pilot = network.add_node("county-pilot", 128).join_mesh().install_certificate(county, "pilot")
    pilot.write_config([county.format_file(), own.format_file()]).start_daemon()
    for node in (post, drone):
        node.write_config([own.format_file(), county.format_file(WIDE_LIMITS if IS_CONTROL else NARROW_LIMITS)])
        node.start_daemon()
    drone.wait_for_contact(post, pilot)
    autopilot = drone.open_socket(MAVLINK_PORT)

    for node in (post, drone):
        node.write_config([own.format_file(), county.format_file(WIDE_LIMITS)]).reload_daemon()
    time.sleep(12)
    pilot.stop_daemon()
    pilot.start_daemon().wait_for_contact(drone)
    time.sleep(3)
    role = drone.find_peer(pilot.name)["role"]
    command_count = count_obeyed_commands(pilot, drone, autopilot)
    print(f"15 s after the reload: role {role}, {command_count} of 50 commands delivered")

    drone.stop_daemon()
    drone.start_daemon().wait_for_contact(post, pilot)
    time.sleep(2)
    restart_count = count_obeyed_commands(pilot, drone, autopilot)
    print(f"after the drone's restart: role {drone.find_peer(pilot.name)['role']}, {restart_count} of 50 delivered")
    if restart_count < 40:
        raise RuntimeError(f"only {restart_count} of 50 commands were delivered after the drone's restart")
    if role == "pilot" and command_count >= 40:
        return []
    return [f"after the reload county-pilot has the role {role}, and {command_count} of 50 commands were delivered"]


run_case(check_reload)
