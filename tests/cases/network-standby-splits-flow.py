#!/usr/bin/env python3
"""Promise: traffic for a shared prefix goes to one post, and stays with it until it fails.

Fault: a drone reaches post-1 by radio and post-2 by satellite. The radio is fast only for commands and the
satellite only for positions, but all classes share one active peer. Each command moves the prefix to post-1 and
each position to post-2, so one `default` flow alternates between the posts while no link changes. With --control,
no positions are sent.
"""

import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe, Radio

ANYCAST_ADDRESS = "10.98.0.1"


def test_standby_with_unequal_links():
    with NetworkFleet(["drone", "post-1", "post-2"], media=["satellite"]) as fleet:
        drone, *posts = fleet.nodes.values()
        for post in posts:
            post.extra_addresses = [ANYCAST_ADDRESS]
            fleet.add_peering(drone, post)
        Radio("radio", [drone, posts[0]])
        fleet.set_link("satellite", drone, posts[1], delay_ms=300, rate_kbit=2000)
        fleet.start_daemons()
        for post in posts:
            drone.wait_for_peer(post)
        time.sleep(6)
        probes = {
            "command": Probe("command", drone, posts, ANYCAST_ADDRESS).start_stream(1.1),
            "default": Probe("default", drone, posts, ANYCAST_ADDRESS).start_stream(10),
        }
        if not IS_CONTROL:
            probes["position"] = Probe("position", drone, posts, ANYCAST_ADDRESS).start_stream(3)
        time.sleep(2)
        start_time = time.time()
        time.sleep(22)
        summaries = {name: probe.summarize_period(start_time, start_time + 20) for name, probe in probes.items()}
    for name, summary in summaries.items():
        print(name, summary)
    return [
        f"one {name} flow changed posts {summary['receiver_change_count']} times in 20 s: {summary['receiver_counts']}"
        for name, summary in summaries.items()
        if summary["receiver_change_count"] > 0
    ]


run_test(test_standby_with_unequal_links)
