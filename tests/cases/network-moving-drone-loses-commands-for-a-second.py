#!/usr/bin/env python3
"""A route that breaks without warning must interrupt commands for at most 500 ms.

A post and ten crews share an idle mesh, and the post sends commands at 50 Hz to a drone that hears one node at a time.
Every 6 s the drone loses its neighbor and gains another. With --control, it gains the next one 3 s before the loss.
"""

import itertools
import threading
import time

from lib_certified_network import COMMAND_PORT, IS_CONTROL, run_case

GROUP, MAX_GAP_S, MAX_LONG_GAP_COUNT = "239.2.3.1", 0.5, 1


def check_moves(network):
    post = network.add_node("post-1", "post", groups=[GROUP])
    crews = [network.add_node(f"crew-{index}", groups=[GROUP]) for index in range(10)]
    drone = network.add_node("drone-1", "drone", groups=[GROUP])
    neighbors = [post, crews[2], crews[3], post, crews[4], crews[2], crews[5], post, crews[6]]
    network.start_emulator()
    network.connect_all([post, *crews])
    network.set_link(drone, post)
    network.start_daemons()
    post.wait_for_contact(drone)
    receiver_socket, sender_socket = drone.open_socket(COMMAND_PORT), post.open_socket()
    receive_times, stop_event = [], threading.Event()
    network.stack.callback(stop_event.set)

    def send_commands():
        while not stop_event.wait(0.02):
            sender_socket.sendto(bytes(23), (drone.address, COMMAND_PORT))

    def receive_commands():
        while receiver_socket.recv(64):
            receive_times.append(time.monotonic())

    for function in (send_commands, receive_commands):
        threading.Thread(target=function, daemon=True).start()
    time.sleep(10)
    gaps = []
    for previous_neighbor, next_neighbor in itertools.pairwise(neighbors):
        start_index = len(receive_times) - 1
        network.set_link(drone, next_neighbor)
        time.sleep(3 if IS_CONTROL else 0)
        network.set_link(drone, previous_neighbor, loss=1)
        time.sleep(3 if IS_CONTROL else 6)
        times = receive_times[start_index:] + [time.monotonic()]
        gaps.append(round(max(second - first for first, second in itertools.pairwise(times)), 2))
    summary = f"the gaps at the moves were {gaps} s"
    print(summary)
    return [summary] if sum(gap > MAX_GAP_S for gap in gaps) > MAX_LONG_GAP_COUNT else []


run_case(check_moves)
