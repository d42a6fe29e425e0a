#!/usr/bin/env python3
"""A node that is renamed with its directory keeps its key and its messages.

engine-2 holds confirmed messages and an outbox file for engine-8, which is switched off and has no [[peer]] table. One
run of `kestrel fleet` renames engine-8 to engine-9 and engine-7 to engine-8, and every changed directory is deployed.
engine-7 has an endpoint, and so a [[peer]] table at engine-2. It must not get the data of the former engine-8.
--control gives engine-7 no endpoint.
"""

import time

from lib_fleet_file import IS_CONTROL, run_case, wait_until


def list_received_files(node):
    return [path.name for path in (node.state_directory / "inbox").glob("engine-2/*")]


def run_scenario(fleet):
    fleet.tables = {"bulk": {"outbox_directory": "../disk/outbox"}}
    post, sender = fleet.add_node("post-1", 1, role="post"), fleet.add_node("engine-2", 2)
    other, addressee = fleet.add_node("engine-7", 7), fleet.add_node("engine-8", 8)
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is post or (node is other and not IS_CONTROL))
        (node.disk / "outbox").mkdir()
    fleet.start_nodes()
    sender.wait_for_peers("engine-7", "engine-8")
    (sender.disk / "outbox/engine-8").mkdir()
    sender.post_message("engine-8", "orders", b"earlier")
    addressee.drain_inbox("engine-2", "orders", 5, 1)
    time.sleep(1)
    addressee.stop_daemon()
    message_ids = [sender.post_message("engine-8", "orders", b"for the vehicle at 10.99.0.8") for _ in range(5)]
    (sender.disk / "outbox/engine-8/map.bin").write_bytes(bytes(1000))
    time.sleep(2)

    for node, new_name in ((addressee, "engine-9"), (other, "engine-8")):
        (fleet.output_directory / node.name).rename(fleet.output_directory / new_name)
        node.table["name"] = new_name
    changed_names = fleet.generate_configs()["changed"]
    for node in fleet.nodes:
        if node.name in changed_names:
            node.deploy_config()
            if node is not addressee:
                node.reload_daemon()
    wait_until(lambda: other.get_status()["bulk"]["usage"]["inbox"]["count"] > 0, 8)
    time.sleep(2)
    misdelivered_messages = other.drain_inbox("engine-2", "orders")
    addressee.start_daemon()
    sender.wait_for_peers("engine-9")
    delivered_ids = [message[0] for message in addressee.drain_inbox("engine-2", "orders", 5)]
    print(f"misdelivered={[(item[0], item[2]) for item in misdelivered_messages]} delivered={delivered_ids}")
    violations = []
    if misdelivered_messages or delivered_ids != message_ids:
        violations.append(
            f"the addressee got {len(delivered_ids)} of 5 messages, and another vehicle {len(misdelivered_messages)}"
        )
    if list_received_files(other):
        violations.append(f"another vehicle got the files {list_received_files(other)}")
    return violations


run_case(run_scenario)
