#!/usr/bin/env python3
"""Promise: when the first post fails, traffic for the shared prefix moves to the standby post.

Fault: the drone reaches the standby post only through an engine, and LTE is metered on every node. A metered hop is
offered only for a peer with traffic, and the standby gets traffic only after it has a route, so the failover never
happens. With --control, LTE is not metered.
"""

import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

ANYCAST_ADDRESS = "10.98.0.1"


def test_standby_through_metered_relay():
    with NetworkFleet(["drone", "engine", "post-1", "post-2"], media=["mesh", "lte"]) as fleet:
        drone, engine, *posts = fleet.nodes.values()
        fleet.add_all_peerings()
        for node in fleet.nodes.values():
            node.link_options["lte"] = {"metered": not IS_CONTROL}
        fleet.set_link("mesh", drone, engine, delay_ms=5)
        for post in posts:
            post.extra_addresses = [ANYCAST_ADDRESS]
            fleet.set_link("lte", engine, post, delay_ms=20, rate_kbit=10000)
        # The shared address is local on both posts, so they are not peers of each other.
        posts[0].peer_names.remove(posts[1].name)
        posts[1].peer_names.remove(posts[0].name)
        fleet.start_daemons()
        for post in posts:
            engine.wait_for_peer(post)
        commands = Probe("command", drone, posts, ANYCAST_ADDRESS).start_stream(50)
        time.sleep(5)
        before = commands.measure_period(3)
        if before["delivered_count"] < 0.9 * before["sent_count"] or len(before["receiver_counts"]) != 1:
            raise RuntimeError(f"commands do not reach one post: {before}")
        active = fleet.nodes[next(iter(before["receiver_counts"]))]
        active.kill_daemon()
        time.sleep(10)
        after = commands.measure_period(30)
        print("before:", before, "\nafter:", after, {post.name: drone.list_paths(post) for post in posts})
    return (
        []
        if after["delivered_count"] >= 0.9 * after["sent_count"]
        else [
            f"{after['delivered_count']} of {after['sent_count']} commands reached the standby from 10 to 40 s after "
            f"{active.name} was killed"
        ]
    )


run_test(test_standby_through_metered_relay)
