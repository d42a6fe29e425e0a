#!/usr/bin/env python3
"""Of two certificates for one key the later wins, also if it is installed during an outage.

engine-1 is promoted from crew to pilot with `kestrel ca sign` and a reload, while it is out of range for 5 s.
--control reloads it after its return. With --demote, it goes from pilot to crew instead.
"""

import sys
import time

from lib_member import IS_CONTROL, MAVLINK_PORT, count_obeyed_commands, poll_until, run_case, set_mesh_contact

OLD_ROLE, NEW_ROLE = ("pilot", "crew") if "--demote" in sys.argv else ("crew", "pilot")


def check_renewal(network):
    authority = network.add_authority("ca")
    post, drone, engine = (
        network.add_node(name).join_mesh().install_certificate(authority, role)
        for name, role in (("post-1", "post"), ("drone-1", "drone"), ("engine-1", OLD_ROLE))
    )
    for node in network.nodes:
        node.write_config([authority.format_file()]).start_daemon()
    engine.wait_for_contact(post, drone)
    autopilot = drone.open_socket(MAVLINK_PORT)
    time.sleep(2)
    engine.install_certificate(authority, NEW_ROLE)
    set_mesh_contact(engine, False)
    time.sleep(1)
    if not IS_CONTROL:
        engine.reload_daemon()
    time.sleep(4)
    set_mesh_contact(engine, True)
    engine.wait_for_contact(post, drone)
    if IS_CONTROL:
        engine.reload_daemon()

    poll_until(lambda: engine.can_ping(drone) and drone.find_peer(engine.name)["role"] == NEW_ROLE, 45)
    roles = [node.find_peer(engine.name)["role"] for node in (post, drone)]
    command_count = count_obeyed_commands(engine, drone, autopilot)
    message = f"the post and the drone list engine-1 as {roles}, and {command_count} of 50 commands were delivered"
    print(message)
    is_expected_count = command_count >= 40 if NEW_ROLE == "pilot" else command_count == 0
    return [] if is_expected_count and roles == [NEW_ROLE] * 2 else [f"45 s after the outage, {message}"]


run_case(check_renewal)
