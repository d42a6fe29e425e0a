#!/usr/bin/env python3
"""A drone refuses a guest's UDP to a local port that has sent MAVLink in the last minute.

A serial bridge sends the autopilot's bytes to port 9000 of the post, which a `command` rule names, in datagrams of
16 bytes as a UART delivers them. The guest sends commands to the bridge's source port. --control sends whole frames.
"""

import struct
import time

from lib_command_guard import build_attitude, build_frame, build_heartbeat
from lib_fleet_file import IS_CONTROL, count_datagrams, require, run_case

BRIDGE_PORT = 40000
DATAGRAM_SIZE = 16


def run_scenario(fleet):
    fleet.tables["rule"] = [{"class": "command", "protocol": "udp", "ports": 9000}]
    post, drone = fleet.add_node("post-1", 1, role="post"), fleet.add_node("drone-3", 3, role="drone")
    guest = fleet.add_node("guest-4", 4, role="guest")
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is post)
    fleet.start_nodes()
    guest.wait_for_peers("drone-3")
    bridge, station = drone.open_socket(port=BRIDGE_PORT), post.open_socket(port=9000)
    datagrams = [build_attitude(index) if index % 10 else build_heartbeat(index) for index in range(150)]
    if not IS_CONTROL:
        stream = b"".join(datagrams)
        datagrams = [stream[offset : offset + DATAGRAM_SIZE] for offset in range(0, len(stream), DATAGRAM_SIZE)]
    for datagram in datagrams:
        bridge.sendto(datagram, (post.address, 9000))
        time.sleep(6 / len(datagrams))
    require(count_datagrams(station) > 100, "the post received no telemetry")
    count_datagrams(bridge)  # Discards RADIO_STATUS.
    payload = struct.pack("<7fHBBB", 0, 21196, 0, 0, 0, 0, 0, 400, 1, 1, 1)
    commands = [build_frame(sequence, 255, 190, 76, 152, payload) for sequence in range(10)]
    guest_socket = guest.open_socket()
    for command in commands:
        guest_socket.sendto(command, (drone.address, BRIDGE_PORT))
        time.sleep(0.05)
    time.sleep(0.5)
    bridge.setblocking(False)
    count = 0
    try:
        while True:
            count += bridge.recv(2000) in commands
    except BlockingIOError:
        pass
    return [f"the autopilot's bridge received {count} of the guest's 10 commands"] if count else []


run_case(run_scenario)
