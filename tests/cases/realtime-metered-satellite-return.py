#!/usr/bin/env python3
"""Promise: when only the satellite remains, commands are delivered.

The only link is a lossless satellite with metered = true. It fails while commands flow, and returns while none do. One
command is sent 8 s later. The path is still marked dead, since it is pinged only every 25 s, and a dead slow path
carries no command, so the command expires at the sender. The control sets metered = false.
"""

import json
import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, SATELLITE, Flow, Network, stop_flows


def check_delivery():
    with Network({"sat": SATELLITE}) as network:
        post, drone = network.nodes
        for node in network.nodes:
            node.link_texts["sat"] = f"metered = {json.dumps(not IS_CONTROL)}"
        network.start_daemons()
        time.sleep(3)
        earlier_flow = Flow("command", post, drone, rate_hz=5)
        time.sleep(3)
        network.set_link("sat", is_cut=True)
        time.sleep(2)
        earlier_flow.stop_sending()
        time.sleep(6)
        network.set_link("sat", is_cut=False)
        time.sleep(8)
        single_flow = Flow("command", post, drone, rate_hz=0.01)
        time.sleep(1)
        stop_flows([earlier_flow, single_flow], drain_s=3)
        print("sender drops:", post.get_drops())
    assert earlier_flow.receptions and len(single_flow.send_times) == 1, "no delivery before the outage"
    return [] if single_flow.receptions else ["the command that was sent 8 s after the satellite returned was lost"]


run_test(check_delivery)
