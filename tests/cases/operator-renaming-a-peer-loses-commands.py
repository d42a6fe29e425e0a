#!/usr/bin/env python3
"""Promise (P1; docs/deployment.md, Reload): peers change in a reload, and 99.9% of commands arrive within 80 ms.

Fault: none. A vehicle sends 50 commands a second over a lossless link of 35 ms. Five of its reloads rename the
post, and change nothing else. --control reloads the unchanged file.
"""

import socket
import sys
import time

from lib.harness import CLASS_PORTS, Fleet, run_test
from lib_clients import Recorder

IS_CONTROL = "--control" in sys.argv
COMMAND_COUNT, RELOAD_INTERVAL, MAX_LOST_COUNT = 600, 100, 2


def test_rename_keeps_commands():
    with Fleet(["vehicle", "post"], media=("mesh",), disk_mib=64) as fleet:
        vehicle, post = fleet.nodes.values()
        fleet.add_peering(vehicle, post)
        fleet.set_link("mesh", vehicle, post, delay_ms=35)
        fleet.start_daemons()
        vehicle.wait_for_peer(post)
        with post.enter_namespace():
            receiver_socket = socket.socket(type=socket.SOCK_DGRAM)
        receiver_socket.bind(("", CLASS_PORTS["command"]))
        recorder = Recorder(receiver_socket)
        with vehicle.enter_namespace():
            sender_socket = socket.socket(type=socket.SOCK_DGRAM)
        time.sleep(3)
        for index in range(COMMAND_COUNT):
            if index > 0 and index % RELOAD_INTERVAL == 0:
                post.name = "post" if IS_CONTROL else f"post-{index}"
                vehicle.reload_daemon()
            sender_socket.sendto(index.to_bytes(4, "big"), (post.address, CLASS_PORTS["command"]))
            time.sleep(0.02)
        time.sleep(1)
        lost_count = COMMAND_COUNT - len(recorder.take_payloads())
        print(f"lost={lost_count}")
        return [f"{lost_count} commands were lost"] if lost_count > MAX_LOST_COUNT else []


run_test(test_rename_keeps_commands)
