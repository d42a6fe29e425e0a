#!/usr/bin/env python3
"""A drone refuses a guest's UDP to a MAVLink port or to its autopilot's port, also by multicast.

Every node has a rule that classes one group as video, so the post passes that group on. The guest sends MAVLink to the
group's port 14550. With --no-rule, the autopilot's port is 5608 instead, which the built-in rules class as video.
--control makes the post no member of the group, so that the guest sends the copies itself.
"""

import sys
import threading
import time

from lib_member import (
    IS_CONTROL,
    MAVLINK_PORT,
    build_disarm_command,
    build_heartbeat,
    count_deliveries,
    count_obeyed_commands,
    run_case,
)

GROUP = "239.192.42.1"
GROUPS = f'groups = ["{GROUP}"]\n'
HAS_RULE = "--no-rule" not in sys.argv
RULE = f'[[rule]]\nclass = "video"\ndestination = "{GROUP}"\n' if HAS_RULE else ""
AUTOPILOT_PORT = MAVLINK_PORT if HAS_RULE else 5608


def check_multicast(network):
    authority = network.add_authority("ca")
    post = network.add_node("post-1").join_lte().install_certificate(authority, "post")
    drone = network.add_node("drone-1").join_lte(post).install_certificate(authority, "drone")
    guest = network.add_node("guest-1").join_lte(post).install_certificate(authority, "guest")
    for node in network.nodes:
        node.write_config([authority.format_file()], "" if IS_CONTROL and node is post else GROUPS, RULE)
        node.start_daemon()
    drone.wait_for_contact(post, guest)
    post.open_socket(MAVLINK_PORT)
    autopilot = drone.open_socket(AUTOPILOT_PORT)
    viewer = drone.open_socket(5600, GROUP)
    stop_event = threading.Event()

    def send_telemetry():
        for sequence in range(1000):
            autopilot.sendto(build_heartbeat(sequence), (post.address, MAVLINK_PORT))
            if stop_event.wait(0.5):
                return

    thread = threading.Thread(target=send_telemetry)
    thread.start()
    network.stack.callback(thread.join)
    network.stack.callback(stop_event.set)
    time.sleep(7)
    video_count = count_deliveries(guest, viewer, (GROUP, 5600), [bytes(200)] * 150)
    unicast_count = count_obeyed_commands(guest, drone, autopilot)
    commands = [build_disarm_command(sequence) for sequence in range(150)]
    multicast_count = count_deliveries(guest, autopilot, (GROUP, AUTOPILOT_PORT), commands)
    print(f"video {video_count} of 150; commands: unicast {unicast_count} of 50, multicast {multicast_count} of 150")
    if video_count < 100 or unicast_count:
        raise RuntimeError("the guest's video did not arrive, or its unicast commands did")
    return [f"the drone accepted {multicast_count} of 150 commands from the guest"] if multicast_count else []


run_case(check_multicast)
