#!/usr/bin/env python3
"""A flow's datagrams must arrive in order, also those that waited for the handshake.

The sender restarts out of range, and sends 9,000-byte `default` datagrams at 20 Hz. Its lossless 2 Mbit/s link then
returns. This happens four times. --control sends datagrams that fit the tunnel's MTU.
"""

import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, Flow, Network, stop_flows

RESTART_COUNT = 4


def check_order():
    with Network({"mesh": {"delay_ms": 20, "rate_kbit": 2000}}) as network:
        post, drone = network.nodes
        network.start_daemons()
        flow = Flow("default", drone, post, rate_hz=20, size=1000 if IS_CONTROL else 9000)
        for _ in range(RESTART_COUNT):
            network.set_link("mesh", is_cut=True)
            drone.kill_daemon()
            drone.start_daemon()
            time.sleep(1)
            network.set_link("mesh", is_cut=False)
            time.sleep(4)
        stop_flows([flow])
    order = [sequence for sequence, _ in flow.receptions]
    assert order, "no datagram arrived"
    print(flow.summarize_interval())
    return [
        f"datagram {second} arrived after {first}"
        for first, second in zip(order, order[1:], strict=False)
        if second < first
    ]


run_test(check_order)
