#!/usr/bin/env python3
"""A drone refuses a guest's UDP to a port from which its autopilot has sent telemetry in the last minute.

The autopilot sends heartbeats for 28 s and then pauses. The guest sends commands 35 s after the last heartbeat.
--control sends the heartbeats for 2 s, with the same pause.
"""

import time

from lib_member import IS_CONTROL, MAVLINK_PORT, build_heartbeat, count_obeyed_commands, run_case

AUTOPILOT_PORT = 41234
PAUSE_S = 35


def check_port(network):
    authority = network.add_authority("ca")
    post, drone, guest = (
        network.add_node(f"{role}-1").join_mesh().install_certificate(authority, role)
        for role in ("post", "drone", "guest")
    )
    for node in network.nodes:
        node.write_config([authority.format_file()]).start_daemon()
    drone.wait_for_contact(post, guest)
    post.open_socket(MAVLINK_PORT)
    autopilot = drone.open_socket(AUTOPILOT_PORT)
    end_time = time.monotonic() + (2 if IS_CONTROL else 28)
    sequence = 0
    while time.monotonic() < end_time:
        autopilot.sendto(build_heartbeat(sequence), (post.address, MAVLINK_PORT))
        heartbeat_time = time.monotonic()
        sequence += 1
        time.sleep(0.5)
    if count_obeyed_commands(guest, drone, autopilot) != 0 or count_obeyed_commands(post, drone, autopilot) < 40:
        raise RuntimeError("directly after the telemetry, the drone did not refuse the guest and obey the post")
    time.sleep(heartbeat_time + PAUSE_S - time.monotonic())
    command_count = count_obeyed_commands(guest, drone, autopilot)
    message = f"{PAUSE_S} s after the last heartbeat, the drone accepted {command_count} of 50 commands from the guest"
    print(message)
    return [f"{message}; expected 0"] if command_count else []


run_case(check_port)
