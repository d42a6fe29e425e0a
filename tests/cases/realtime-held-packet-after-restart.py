#!/usr/bin/env python3
"""Promise: a restarted daemon delivers nothing that was sent before it stopped.

Both daemons start while the link is cut. The post sends default-class datagrams, the drone restarts, and the link
returns. The post held the datagrams for its first session, and the restarted drone delivers them. In the control the
daemons connect before the link is cut.
"""

import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, MESH, Flow, Network, stop_flows


def check_staleness():
    with Network({"mesh": MESH}) as network:
        post, drone = network.nodes
        if IS_CONTROL:
            network.start_daemons()
            network.set_link("mesh", is_cut=True)
        else:
            network.set_link("mesh", is_cut=True)
            post.start_daemon()
            drone.start_daemon()
        time.sleep(0.2)
        flow = Flow("default", post, drone, rate_hz=4, size=50)
        time.sleep(2)
        stop_time = time.time()
        drone.kill_daemon()
        time.sleep(1)
        drone.start_daemon()
        network.set_link("mesh", is_cut=False)
        time.sleep(4)
        stop_flows([flow])
    assert flow.summarize_interval(stop_time)["delivered"] > 0, "no delivery after the restart"
    summary = flow.summarize_interval(0, stop_time)
    print(summary)
    if summary["delivered"]:
        return [f"{summary['delivered']} datagrams from before the stop arrived, up to {summary['max_ms']} ms old"]
    return []


run_test(check_staleness)
