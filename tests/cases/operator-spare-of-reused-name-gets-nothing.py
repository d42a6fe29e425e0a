#!/usr/bin/env python3
"""A peer's messages and files stay with its name when its key changes.

In the past, engine-8 was renamed to engine-9, and a new vehicle took the name engine-8. Later that vehicle fails while
engine-2 holds confirmed messages and an outbox file for it, and its key is replaced as documented. The replacement must
get them. --control gives the renamed vehicle another first name, so that the name engine-8 has had one holder.
"""

import shutil
import time

from lib_fleet_file import IS_CONTROL, require, run_case, wait_until


def run_scenario(fleet):
    fleet.tables = {"bulk": {"outbox_directory": "../disk/outbox"}}
    post, sender = fleet.add_node("post-1", 1, role="post"), fleet.add_node("engine-2", 2)
    renamed = fleet.add_node("engine-5" if IS_CONTROL else "engine-8", 9)
    addressee = fleet.add_node("engine-8", 8)
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is post)
        (node.disk / "outbox").mkdir()
    fleet.generate_configs(nodes=[post, sender, renamed])
    (fleet.output_directory / renamed.name).rename(fleet.output_directory / "engine-9")
    renamed.table["name"] = "engine-9"
    fleet.generate_configs(nodes=[post, sender, renamed])

    fleet.start_nodes()
    sender.wait_for_peers("engine-8")
    (sender.disk / "outbox/engine-8").mkdir()
    sender.post_message("engine-8", "orders", b"earlier")
    require(addressee.drain_inbox("engine-2", "orders", 5, 1), "the first message did not arrive")
    time.sleep(1)
    addressee.stop_daemon()
    message_ids = [sender.post_message("engine-8", "orders", b"order") for _ in range(5)]
    (sender.disk / "outbox/engine-8/map.bin").write_bytes(bytes(1000))
    time.sleep(2)

    for name in ("private.key", "public.key"):
        (fleet.output_directory / "engine-8" / name).unlink()
    warnings = fleet.generate_configs()["warnings"]
    shutil.rmtree(addressee.state_directory)
    addressee.deploy_config()
    require(post.run_cli("policy", "apply", fleet.output_directory / "ca/policy").returncode == 0, "policy apply")
    addressee.start_daemon()
    addressee.wait_for_peers("engine-2")
    delivered_ids = [message[0] for message in addressee.drain_inbox("engine-2", "orders", 10, 5)]
    has_file = wait_until((addressee.state_directory / "inbox/engine-2/map.bin").exists, 10)
    print(f"warnings={warnings} alerts={[alert['message'] for alert in sender.get_status()['alerts']]}")
    if delivered_ids != message_ids or not has_file:
        return [f"the replacement got {len(delivered_ids)} of 5 messages, and has_file={has_file}"]
    return []


run_case(run_scenario)
