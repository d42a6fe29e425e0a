#!/usr/bin/env python3
"""Promise (P1): while a fast path is alive, 99.9% of commands arrive within 80 ms.

Fault: none. A vehicle sends 50 commands a second to the posts' shared address. post-1 is on a 10 ms mesh, and the
standby post-2 only on a 300 ms satellite link. A reload at the vehicle renames post-1. --control reloads the unchanged
file.
"""

import socket
import struct
import sys
import threading
import time

from lib.harness import CLASS_PORTS, Fleet, run_test

IS_CONTROL = "--control" in sys.argv
SHARED_ADDRESS, PORT = "10.98.0.1", CLASS_PORTS["command"]
COMMAND_COUNT, RELOAD_INDEX, MAX_MISS_COUNT = 400, 100, 10


def receive_commands(receiver_socket, post_index, arrivals):
    while True:
        index, send_time = struct.unpack("Id", receiver_socket.recv(100))
        arrivals[index] = (post_index, (time.monotonic() - send_time) * 1000)


def test_rename_beside_slow_standby():
    with Fleet(["vehicle", "post-1", "post-2"], media=("mesh", "satellite"), disk_mib=64) as fleet:
        vehicle, *posts = fleet.nodes.values()
        for post in posts:
            post.extra_addresses = [SHARED_ADDRESS]
            fleet.add_peering(vehicle, post)
        fleet.set_link("mesh", vehicle, posts[0], delay_ms=10)
        fleet.set_link("satellite", vehicle, posts[1], delay_ms=300, rate_kbit=2000)
        fleet.start_daemons()
        arrivals = {}
        for post_index, post in enumerate(posts, 1):
            vehicle.wait_for_peer(post)
            with post.enter_namespace():
                receiver_socket = socket.socket(type=socket.SOCK_DGRAM)
            receiver_socket.bind(("", PORT))
            threading.Thread(target=receive_commands, args=(receiver_socket, post_index, arrivals), daemon=True).start()
        time.sleep(5)
        with vehicle.enter_namespace():
            sender_socket = socket.socket(type=socket.SOCK_DGRAM)
        for index in range(COMMAND_COUNT):
            if index == RELOAD_INDEX:
                posts[0].name = "post-1" if IS_CONTROL else "headquarters"
                vehicle.reload_daemon()
            sender_socket.sendto(struct.pack("Id", index, time.monotonic()), (SHARED_ADDRESS, PORT))
            time.sleep(0.02)
        time.sleep(1)
        late_count = sum(age_ms > 80 for _, age_ms in arrivals.values())
        lost_count = COMMAND_COUNT - len(arrivals)
        standby_count = sum(post_index == 2 for post_index, _ in arrivals.values())
        print(f"late={late_count} lost={lost_count} at_standby={standby_count}")
        miss_count = late_count + lost_count
        return [f"{miss_count} commands missed 80 ms"] if miss_count > MAX_MISS_COUNT else []


run_test(test_rename_beside_slow_standby)
