#!/usr/bin/env python3
"""Promise: fresh commands arrive within 3 s of a restart, such as the one of an upgrade.

Fault: the vehicle's only link is metered, and the post has no endpoint for it, as behind NAT. After the post restarts,
its commands stop until the vehicle's next idle probe, 20 to 25 s later. --control sets metered = false.
"""

import time

from lib.load import CommandFlow
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair(["lte"])
    post.config["peer"][0]["paths"] = []
    engine.config["link"][0]["metered"] = not IS_CONTROL
    start_hosts(post, engine)
    time.sleep(2)
    flow = CommandFlow(post, engine)
    time.sleep(4)
    post.restart_daemon()
    time.sleep(28)
    result = flow.stop_flow()
    print(result)
    require(any(age is not None for age in flow.ages[:150]), "no command arrived before the restart")
    return [f"no command for {result['max_gap_ms']} ms after the restart"] if result["max_gap_ms"] > 3000 else []


run_case(run_scenario)
