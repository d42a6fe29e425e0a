#!/usr/bin/env python3
"""CHANGELOG.md: "Renaming a peer or a UDP link in a reload keeps the learned endpoints."

A post has learned an idle vehicle's endpoints on two point-to-point links, whose interfaces have no broadcast address.
The links are metered at the vehicle. One reload renames both at the post. --control renames one.
"""

import time

from lib_operator import IS_CONTROL, create_pair, measure_commands, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair(["satellite", "lte"])
    for number, link in enumerate(engine.config["link"]):
        link["metered"] = True
        post.run_ip(f"address flush dev {link['interface']}")
        post.run_ip(f"address add 10.{100 + number}.0.1 peer 10.{100 + number}.0.7 dev {link['interface']}")
        # Like a router, the vehicle does not answer on one link for its address on the other.
        engine.run_command("sh", "-c", f"echo 1 > /proc/sys/net/ipv4/conf/{link['interface']}/arp_ignore")
    post.config["peer"][0]["paths"] = []
    start_hosts(post, engine)
    time.sleep(8)
    for link in post.config["link"][IS_CONTROL:]:
        link["name"] += "-1"
    require(post.reload_daemon(), "reload of the post")
    time.sleep(1)
    print(post.run_cli("status").stdout)
    result = measure_commands(post, engine, 20)
    print(result)
    return [f"no command arrived for {result['max_gap_ms']} ms"] if result["max_gap_ms"] > 3000 else []


run_case(run_scenario)
