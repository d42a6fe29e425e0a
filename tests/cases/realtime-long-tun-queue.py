#!/usr/bin/env python3
"""Promise: a command is never late, and its deadline runs from its entry into the TUN queue.

The operator sets txqueuelen = 10000 on kestrel0, and the sender is paused for 6 s under 1,000 packets a second. The
timestamp ring has room for about 4,096 packets, so older packets get the timestamps of newer ones and are delivered
seconds late on a 20 ms link. The control keeps the queue length.
"""

import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, MESH, Flow, Network, stop_flows


def check_ages():
    with Network({"mesh": MESH}) as network:
        post, drone = network.nodes
        network.start_daemons()
        if not IS_CONTROL:
            post.run_command("ip", "link", "set", "kestrel0", "txqueuelen", "10000")
        flows = [Flow("command", post, drone), Flow("default", post, drone, rate_hz=1000, size=100)]
        for _ in range(3):
            time.sleep(3)
            post.pause_daemon(6)
        time.sleep(3)
        stop_flows(flows)
    summary = flows[0].summarize_interval()
    print(summary)
    assert summary["delivered"] > 0, "no command was delivered"
    late_count = sum(age > 100 for age in flows[0].ages_ms.values())
    return [f"{late_count} commands were late, with ages up to {summary['max_ms']} ms"] if late_count else []


run_test(check_ages)
