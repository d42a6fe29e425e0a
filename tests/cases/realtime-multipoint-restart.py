#!/usr/bin/env python3
"""Promise: fresh commands arrive within 3 s of a restart.

The only link is a multipoint radio. The drone lists the path and the post learns it, as docs/configuration.md permits.
After the post restarts it sends no "unknown session" message, and the drone starts a handshake only after 60 s of
silence. The control sets multipoint = false.
"""

import json
import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, RADIO, Flow, Network, stop_flows


def check_recovery():
    with Network({"radio": RADIO}) as network:
        post, drone = network.nodes
        for node in network.nodes:
            node.link_texts["radio"] = f"multipoint = {json.dumps(not IS_CONTROL)}"
        post.unlisted_media = {"radio"}
        network.start_daemons()
        flows = [Flow("command", post, drone, rate_hz=10), Flow("command", drone, post, rate_hz=10)]
        time.sleep(4)
        kill_time = time.time()
        post.kill_daemon()
        post.start_daemon()
        restart_time = time.time()
        time.sleep(20)
        stop_flows(flows)
    violations = []
    for flow in flows:
        assert flow.summarize_interval(0, kill_time)["delivered"] > 0, f"{flow.name}: no delivery before the restart"
        summary = flow.summarize_interval(restart_time)
        print(flow.name, summary)
        if summary["max_gap_s"] > 3:
            violations.append(f"{flow.name}: no command for {summary['max_gap_s']} s after the restart")
    return violations


run_test(check_recovery)
