#!/usr/bin/env python3
"""Positions must not be thinned while at most 128 nodes send them.

A post joins a mesh with two senders to a listener on LTE. The links are lossless and idle. `tracker` sends ten
positions a second, each from a new socket, and `engine` sends two a second from one socket. The listener must get
those of `engine`. With --control, `tracker` uses one socket.
"""

import time

from lib_certified_network import IS_CONTROL, POSITION_PORT, drain_socket, run_case

GROUP, WARM_UP_TIME_S, MEASUREMENT_TIME_S = "239.2.3.1", 35, 30


def check_thinning(network):
    post = network.add_node("post-1", "post", ("mesh", "lte"), groups=[GROUP])
    tracker, engine = (network.add_node(name, groups=[GROUP]) for name in ("tracker", "engine"))
    listener = network.add_node("listener", media=("lte",), groups=[GROUP])
    network.start_emulator()
    network.connect_all([post, tracker, engine])
    network.set_link(post, listener, "lte", delay_ms=15)
    network.start_daemons()
    time.sleep(10)
    listener_socket, tracker_socket, engine_socket = (
        listener.open_socket(POSITION_PORT, GROUP),
        tracker.open_socket(),
        engine.open_socket(),
    )
    for tick in range(10 * (WARM_UP_TIME_S + MEASUREMENT_TIME_S)):
        with tracker.open_socket() as new_socket:
            (tracker_socket if IS_CONTROL else new_socket).sendto(b"tracker %08d" % tick, (GROUP, POSITION_PORT))
        if tick % 5 == 0:
            engine_socket.sendto(b"engine %08d" % tick, (GROUP, POSITION_PORT))
        time.sleep(0.1)
    time.sleep(1)
    ticks = [int(payload.split()[1]) for payload in drain_socket(listener_socket) if payload.startswith(b"engine")]
    if sum(tick < 50 for tick in ticks) < 8:
        raise RuntimeError("the positions of the first 5 s did not arrive")
    delivered_count, sent_count = sum(tick >= 10 * WARM_UP_TIME_S for tick in ticks), 2 * MEASUREMENT_TIME_S
    result = f"the listener received {delivered_count} of the last {sent_count} positions of {engine.name}"
    print(result)
    return [result] if delivered_count < 0.95 * sent_count else []


run_case(check_thinning)
