#!/usr/bin/env python3
"""docs/field-network.md, Multicast: classes other than voice and positions are sent "by unicast to each member", and a
search for relays uses metered hops for a peer that has traffic.

Two vehicles are peers and members of one group. Each reaches only the post, over lossless metered LTE. One sends
positions, video and default datagrams to the group for 20 s. The other must get 90% of each in the last 10 s. With
--control the links are not metered.
"""

import time

from lib.harness import run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

GROUP = "239.2.3.1"


def test_group_behind_metered_hub():
    with NetworkFleet(["post", "engine-1", "engine-2"], media=["lte"]) as fleet:
        post, sender, receiver = fleet.nodes.values()
        fleet.add_all_peerings()
        for node in fleet.nodes.values():
            node.groups = [GROUP]
        for vehicle in (sender, receiver):
            vehicle.link_options["lte"] = {"metered": not IS_CONTROL}
            fleet.set_link("lte", post, vehicle, delay_ms=20, rate_kbit=5000)
        fleet.start_daemons()
        for vehicle in (sender, receiver):
            vehicle.wait_for_peer(post)
        time.sleep(10)
        probes = {
            name: Probe(name, sender, [post, receiver], GROUP, 200).start_stream(10)
            for name in ("position", "video", "default")
        }
        time.sleep(10)
        start_time = time.time()
        time.sleep(11)
        classes = sender.request_json("GET", "/v1/status")[1]["classes"]
        print(f"paths to {receiver.name}: {sender.list_paths(receiver)}")
    violations = []
    for name, probe in probes.items():
        post_summary, summary = (probe.summarize_period(start_time, start_time + 10, node) for node in (post, receiver))
        assert post_summary["delivered_count"] > 0, f"the post got no {name} datagram"
        text = (
            f"{name}: {receiver.name} got {summary['delivered_count']} of {summary['sent_count']}; "
            f"drops at the sender: {classes[name]['dropped_packets']}"
        )
        print(text)
        violations += [text] * (summary["delivered_count"] < 0.9 * summary["sent_count"])
    return violations


run_test(test_group_behind_metered_hub)
