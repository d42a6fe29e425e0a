#!/usr/bin/env python3
"""Promise: kestrel_path_alive shows the liveness of a peer's path on a link.

Fault: the post has one link without `interface`, and the vehicle has two uplinks, so two paths share the link's name.
The metrics export only the first. When it fails, they show the link as dead while the second carries every command.
--control fails the second uplink instead.
"""

import time

from lib.load import wait_until
from lib_operator import IS_CONTROL, create_pair, measure_commands, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair(["lte", "sat"])
    post.config["link"] = [{"name": "wan", "type": "udp"}]
    post.config["peer"][0]["paths"] = []
    start_hosts(post, engine)

    def get_paths():
        return post.get_status()["peers"][0]["paths"]

    require(wait_until(lambda: [path["state"] for path in get_paths()] == ["alive"] * 2, 10), "no two live paths")
    endpoint = get_paths()[1 if IS_CONTROL else 0]["endpoint"]
    engine.run_ip(f"link set {'lte' if endpoint.startswith('10.100.') else 'sat'} down")
    time.sleep(5)
    result = measure_commands(post, engine, 2)
    samples = {name: value for name, value in post.get_metrics().items() if name.startswith("kestrel_path_alive")}
    print(result, samples, [(path["link"], path["state"]) for path in get_paths()])
    require(result["lost"] < 5, "commands did not arrive on the remaining path")
    return [] if any(samples.values()) else ["every kestrel_path_alive sample is 0 while commands arrive"]


run_case(run_scenario)
