#!/usr/bin/env python3
"""A serial link must send at most its `rate_kbit`, also from several shards.

A post with `shards = 4` discovers four certified vehicles on one multipoint radio of 48 kbit/s. It offers each
40 kbit/s of positions. The case counts the bytes that the post writes to the port. With --control it has one shard.
"""

import os
import select
import threading
import time
import tty

from lib_certified_network import IS_CONTROL, POSITION_PORT, format_keys, run_case

RATE_KBIT, MEASUREMENT_TIME_S = 48, 20


def forward_bytes(masters, byte_counts, stop_event):
    while not stop_event.is_set():
        for master in select.select(masters, [], [], 0.1)[0]:
            data = os.read(master, 65536)
            byte_counts[master] += len(data)
            for other in masters:
                if other != master and select.select([], [other], [], 0)[1]:
                    os.write(other, data)


def check_radio_rate(network):
    post = network.add_node("post-1", "post", (), shards=1 if IS_CONTROL else 4)
    vehicles = [network.add_node(f"engine-{index}", media=()) for index in range(4)]
    masters = []
    for node in network.nodes:
        master, slave = os.openpty()
        tty.setraw(slave)
        masters.append(master)
        link = {"name": "radio", "type": "serial", "device": os.ttyname(slave), "baud": 115200, "rate_kbit": RATE_KBIT}
        node.tables += "[[link]]\n" + format_keys(link | {"multipoint": True})
    byte_counts, stop_event = dict.fromkeys(masters, 0), threading.Event()
    threading.Thread(target=forward_bytes, args=(masters, byte_counts, stop_event), daemon=True).start()
    network.stack.callback(stop_event.set)
    network.start_daemons()
    time.sleep(10)
    post.wait_for_contact(*vehicles)
    receiver_sockets = [vehicle.open_socket(POSITION_PORT) for vehicle in vehicles]
    sender_socket = post.open_socket()
    start_time, start_count = time.monotonic(), byte_counts[masters[0]]
    while time.monotonic() - start_time < MEASUREMENT_TIME_S:
        for vehicle, receiver_socket in zip(vehicles, receiver_sockets, strict=False):
            sender_socket.sendto(os.urandom(100), (vehicle.address, receiver_socket.getsockname()[1]))
        time.sleep(0.02)
    rate_kbit = (byte_counts[masters[0]] - start_count) * 8 / 1000 / (time.monotonic() - start_time)
    result = f"the post writes {rate_kbit:.0f} kbit/s to a radio with rate_kbit = {RATE_KBIT}"
    print(result)
    return [result] if rate_kbit > 1.1 * RATE_KBIT else []


run_case(check_radio_rate)
