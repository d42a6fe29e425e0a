#!/usr/bin/env python3
"""Promise: a class can have any policy, and commands are served before it on the radio.

The only link is a lossless 64 kbit/s radio. The default class has policy = "fec" and sends one datagram of 1,200 bytes
every 2 s. All fragments of the datagram are written at once, so commands wait behind them and expire. The control uses
the default policy, "stripe".
"""

import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, RADIO, Flow, Network, stop_flows


def check_delivery():
    with Network({"radio": RADIO}) as network:
        post, drone = network.nodes
        for node in network.nodes:
            node.extra_text = f'[class.default]\npolicy = "{"stripe" if IS_CONTROL else "fec"}"'
        network.start_daemons()
        time.sleep(5)
        flows = [Flow("command", post, drone), Flow("default", post, drone, rate_hz=0.5, size=1200)]
        time.sleep(30)
        stop_flows(flows)
        print("sender drops:", post.get_drops(), "receiver drops:", drone.get_drops())
    summary = flows[0].summarize_interval()
    print(summary)
    missed_count = summary["sent"] - sum(age <= 80 for age in flows[0].ages_ms.values())
    return [f"{missed_count} of {summary['sent']} commands missed"] if missed_count > 0.01 * summary["sent"] else []


run_test(check_delivery)
