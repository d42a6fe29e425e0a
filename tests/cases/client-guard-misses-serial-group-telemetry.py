#!/usr/bin/env python3
"""A drone refuses a guest's UDP to a port from which its autopilot has sent telemetry in the last minute.

A serial bridge sends the autopilot's bytes to port 14550 of a group, in datagrams of 16 bytes as a UART delivers them.
The guest is a member, and answers to the bridge's source port. --control sends the same datagrams to the post.
"""

import time

from lib_command_guard import GROUP, build_attitude, build_heartbeat, count_guest_commands, start_guard_network
from lib_lab_clients import IS_CONTROL, require, run_test, start_periodic

BRIDGE_PORT = 40000
DATAGRAM_SIZE = 16


def test_serial_group_telemetry(stack):
    network = start_guard_network(stack)
    bridge = network.open_receiver("drone-1", BRIDGE_PORT)
    station = network.open_receiver("post-1", 14550, None if IS_CONTROL else GROUP)
    destination = (network.get_address("post-1") if IS_CONTROL else GROUP, 14550)
    stream = b"".join(build_attitude(index) if index % 10 else build_heartbeat(index) for index in range(1000))

    def send_datagram(index):
        bridge.socket.sendto(stream[index * DATAGRAM_SIZE : (index + 1) * DATAGRAM_SIZE], destination)

    start_periodic(stack, 0.04, send_datagram)
    time.sleep(8)
    require(len(station.records) > 100, f"the post received {len(station.records)} datagrams of telemetry")
    count = count_guest_commands(network, bridge, BRIDGE_PORT)
    return [f"the autopilot's bridge received {count} of the guest's 10 commands"] if count else []


run_test(test_serial_group_telemetry)
