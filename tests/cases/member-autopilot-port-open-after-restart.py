#!/usr/bin/env python3
"""A drone refuses a guest's UDP to a port from which its autopilot has sent telemetry in the last minute.

The autopilot sends a heartbeat each second, and the guest sends commands at 50 Hz. The drone's daemon restarts 5 times.
--control reloads it instead. With --absent, the telemetry goes to a ground station that has not joined yet.
"""

import contextlib
import sys
import threading
import time

from lib_member import IS_CONTROL, MAVLINK_PORT, build_disarm_command, build_heartbeat, drain_socket, run_case

AUTOPILOT_PORT = 41234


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
    autopilot, guest_socket = drone.open_socket(AUTOPILOT_PORT), guest.open_socket()
    station_address = "10.99.0.77" if "--absent" in sys.argv else post.address
    stop_event = threading.Event()

    def send_periodically(udp_socket, build_payload, destination, interval_s):
        sequence = 0
        while not stop_event.wait(interval_s):
            with contextlib.suppress(OSError):
                udp_socket.sendto(build_payload(sequence), destination)
            sequence += 1

    def start_sender(*arguments):
        thread = threading.Thread(target=send_periodically, args=arguments)
        thread.start()
        network.stack.callback(thread.join)
        network.stack.callback(stop_event.set)

    def count_guest_commands():
        return sum(source == guest.address for _, source in drain_socket(autopilot))

    start_sender(autopilot, build_heartbeat, (station_address, MAVLINK_PORT), 1)
    time.sleep(7)
    start_sender(guest_socket, build_disarm_command, (drone.address, AUTOPILOT_PORT), 0.02)
    time.sleep(2)
    if count_guest_commands():
        raise RuntimeError("the drone accepted the guest's commands before the first restart")
    counts = []
    for _ in range(5):
        if IS_CONTROL:
            drone.reload_daemon()
        else:
            drone.stop_daemon()
            drone.start_daemon()
        time.sleep(6.2)
        counts.append(count_guest_commands())
    print(f"commands of the guest that the drone accepted in each round: {counts}")
    return [f"the drone accepted {sum(counts)} commands from the guest; expected 0"] if sum(counts) else []


run_case(check_port)
