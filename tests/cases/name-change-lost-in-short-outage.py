#!/usr/bin/env python3
"""After a renumbering has been deployed, a message for a name reaches the node of that name.

In a fleet of 23 on LTE, with `idle_peers = 8`, two vehicles swap names while a third, the sender, knows both and is
connected to neither. The sender's link fails OUTAGE_LEAD_S (default 1) before the changed directories are deployed, and
returns 8 s after that. The post keeps running. 30 s later the sender, which is connected to the post, posts a message
and adds an outbox file for one of the names. --control leaves the outage out. The bug shows in about two of three runs.
"""

import itertools
import os
import time

from lib_fleet_file import IS_CONTROL, require, run_case, send_datagrams, wait_until


def run_scenario(fleet):
    fleet.tables = {"bulk": {"outbox_directory": "../disk/outbox"}}
    post = fleet.add_node("post-1", 1, role="post")
    sender, *others = [fleet.add_node(f"engine-{index}", index, idle_peers=8) for index in range(2, 24)]
    for node in fleet.nodes:
        node.attach_link("lte", has_endpoint=node is post)
        node.run_ip("address flush dev lte", f"address add 10.100.0.{node.index}/32 dev lte")
        node.run_ip("route add 10.100.0.0/24 dev lte")
        (node.disk / "outbox").mkdir()
    fleet.generate_configs()
    for node in fleet.nodes:
        node.deploy_config()
        node.start_daemon()
    sender.wait_for_peers("post-1")
    time.sleep(4)
    # A node refuses to release a connection unless it has enough others.
    for node, peer in itertools.combinations([sender, *others], 2):
        send_datagrams(node, peer.address, 9000, 1, interval_s=0.05)
    require(wait_until(lambda: len(sender.get_status()["peers"]) == 22, 10), "the sender does not know every node")

    def list_idle_nodes():
        contacts = {peer["name"]: peer["contact"] for peer in sender.get_status()["peers"]}
        return [node for node in others if contacts.get(node.name) == "idle"]

    require(wait_until(lambda: len(list_idle_nodes()) >= 2, 80, 1), "no two peers became idle")
    addressee, other = list_idle_nodes()[:2]
    first_path, second_path = (fleet.output_directory / node.name for node in (addressee, other))
    first_path.rename(fleet.directory / "moved")
    second_path.rename(first_path)
    (fleet.directory / "moved").rename(second_path)
    addressee.table["name"], other.table["name"] = other.name, addressee.name
    changed_names = fleet.generate_configs()["changed"]
    sender.set_link_reachable("lte", IS_CONTROL)
    time.sleep(float(os.environ.get("OUTAGE_LEAD_S", 1)))
    for node in fleet.nodes:
        if node.name in changed_names:
            node.deploy_config()
            node.reload_daemon()
    time.sleep(8)
    sender.set_link_reachable("lte", True)
    time.sleep(30)
    sender.wait_for_peers("post-1", timeout_s=1)

    sender.post_message(addressee.name, "orders", b"order")
    (sender.disk / "outbox" / addressee.name).mkdir()
    (sender.disk / "outbox" / addressee.name / "map.bin").write_bytes(bytes(1000))
    time.sleep(10)
    results = [
        (len(node.drain_inbox(sender.name, "orders", 1)), (node.state_directory / "inbox/engine-2/map.bin").exists())
        for node in (addressee, other)
    ]
    print(f"alerts={[alert['message'] for alert in sender.get_status()['alerts']]}")
    if results != [(1, True), (0, False)]:
        return [f"(message_count, has_file) is {results[0]} at {addressee.name}, and {results[1]} at {other.name}"]
    return []


run_case(run_scenario)
