#!/usr/bin/env python3
"""Promise (the brief: while a fast link is alive, 99.9% of commands arrive within 80 ms; docs/deployment.md: peers and
links change by a reload).

The mesh has failed, and an idle vehicle is connected over metered LTE, for which the post has no endpoint, as behind
NAT. The operator deletes the dead mesh path at the post and reloads. The post's commands are then lost until the
vehicle's next idle probe, up to 25 s later. --rename renames the vehicle instead. --control reloads the unchanged file.
"""

import sys
import time

from lib_operator import IS_CONTROL, create_pair, measure_commands, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair(["mesh", "lte"])
    engine.config["link"][1]["metered"] = True
    peer = post.config["peer"][0]
    peer["paths"].pop()
    start_hosts(post, engine)
    time.sleep(2)
    post.run_ip("link set mesh down")
    time.sleep(6)
    require(post.get_status()["peers"][0]["connected"], "the connection over LTE")
    if not IS_CONTROL:
        peer.update({"name": "engine-17"} if "--rename" in sys.argv else {"paths": []})
    require(post.reload_daemon(), "reload of the post")
    time.sleep(1)
    result = measure_commands(post, engine, 25)
    print(result)
    return [f"no command arrived for {result['max_gap_ms']} ms"] if result["max_gap_ms"] > 3000 else []


run_case(run_scenario)
