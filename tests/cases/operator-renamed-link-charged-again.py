#!/usr/bin/env python3
"""A metered link's total belongs to the link's name, and resets on `reset_day`.

A daemon runs through a reset day, after which its total is near 0. A reload then renames the link. The new name is
charged every byte since the daemon's start, so the link is spent at once and confirmed messages stop.
--control reloads without the rename.
"""

import time

from lib_fleet_file import DAY_S, IS_CONTROL, run_case, wait_until
from lib_operator import require

ALLOWANCE_BYTES = 10_000_000


def run_scenario(fleet):
    post, engine = fleet.add_node("post-1", 1, role="post"), fleet.add_node("engine-7", 7)
    post.attach_link("lte", has_endpoint=True)
    link = engine.attach_link("lte", metered=True, allowance_bytes=ALLOWANCE_BYTES)
    engine.enable_clock_offset()
    fleet.start_nodes()
    for month_number in (1, 2):
        for _ in range(6):
            engine.post_message("post-1", "logs", bytes(1_000_000))
        require(len(post.drain_inbox("engine-7", "logs", 10, 6)) == 6, "the messages did not arrive")
        time.sleep(1)
        engine.set_clock_offset(32 * DAY_S * month_number)
        require(wait_until(lambda: engine.get_link_usage("lte")["used_bytes"] < 100_000, 5), "the total did not reset")
    old_usage = engine.get_link_usage("lte")

    new_name = "lte" if IS_CONTROL else "cell"
    post.table["links"][0]["name"] = link["name"] = new_name
    fleet.generate_configs()
    for node in fleet.nodes:
        node.deploy_config()
        node.reload_daemon()
    time.sleep(2)
    usage = engine.get_link_usage(new_name)
    engine.post_message("post-1", "logs", b"after the reload")
    message_count = len(post.drain_inbox("engine-7", "logs", 5, 1))
    print(f"before={old_usage} after={usage} message_count={message_count}")
    violations = []
    if usage["used_bytes"] > old_usage["used_bytes"] + 500_000:
        violations.append(f"used_bytes rose from {old_usage['used_bytes']} to {usage['used_bytes']} without traffic")
    if message_count != 1:
        violations.append(f"a message did not arrive within 5 s; the link's state is {usage['state']}")
    return violations


run_case(run_scenario)
