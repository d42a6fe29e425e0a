#!/usr/bin/env python3
"""A drone refuses a guest's UDP to the last 16 ports from which its autopilot sent telemetry, also after a restart.

A MAVLink router has used 15 ephemeral ports, and then its server port 14600. The daemon restarts. After 92 s the router
uses one more ephemeral port, so 14600 is the second newest. --control omits the restart.
"""

import time

from lib_command_guard import build_heartbeat, count_guest_commands, start_guard_network
from lib_lab_clients import IS_CONTROL, require, run_test

SERVER_PORT = 14600


def send_heartbeat(network, source_port):
    with network.open_socket("drone-1") as router_socket:
        router_socket.bind(("", source_port))
        router_socket.sendto(build_heartbeat(), (network.get_address("post-1"), 14550))


def test_port_eviction(stack):
    network = start_guard_network(stack)
    for port in (*range(40000, 40015), SERVER_PORT):
        send_heartbeat(network, port)
    server = network.open_receiver("drone-1", SERVER_PORT)
    time.sleep(5)
    if not IS_CONTROL:
        network.kill_daemon("drone-1")
        network.start_daemons("drone-1")
    time.sleep(90)
    require(count_guest_commands(network, server, SERVER_PORT) == 0, f"port {SERVER_PORT} was not protected")
    time.sleep(1)
    send_heartbeat(network, 40015)
    count = count_guest_commands(network, server, SERVER_PORT)
    return [f"port {SERVER_PORT} received {count} of the guest's 10 commands"] if count else []


run_test(test_port_eviction)
