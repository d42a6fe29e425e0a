#!/usr/bin/env python3
"""A metered link's total survives restarts and a clock that is set back.

A host without a clock battery starts with the same old date each time, such as that of its image, and corrects it 2 s
later. The second start merges this month's total into the old date's period, and the correction then resets it to 0.
The allowance is therefore never reached. --control has the old date only at the first start.
"""

import time

from lib_fleet_file import DAY_S, IS_CONTROL, run_case
from lib_operator import require

IMAGE_DATE_OFFSET_S = -400 * DAY_S


def run_scenario(fleet):
    post, engine = fleet.add_node("post-1", 1, role="post"), fleet.add_node("engine-7", 7)
    post.attach_link("lte", has_endpoint=True)
    engine.attach_link("lte", metered=True, allowance_bytes=10_000_000)
    engine.enable_clock_offset()
    engine.set_clock_offset(IMAGE_DATE_OFFSET_S)
    fleet.start_nodes()
    time.sleep(2)
    engine.set_clock_offset(0)
    time.sleep(1)
    for _ in range(7):
        engine.post_message("post-1", "logs", bytes(1_000_000))
    require(len(post.drain_inbox("engine-7", "logs", 10, 7)) == 7, "the messages did not arrive")
    time.sleep(1)
    expected_bytes = engine.get_link_usage("lte")["used_bytes"]

    engine.stop_daemon()
    engine.set_clock_offset(0 if IS_CONTROL else IMAGE_DATE_OFFSET_S)
    engine.start_daemon()
    time.sleep(2)
    engine.set_clock_offset(0)
    time.sleep(2)
    usage = engine.get_link_usage("lte")
    print(f"expected_bytes={expected_bytes} usage={usage}")
    if not expected_bytes <= usage["used_bytes"] <= expected_bytes + 500_000:
        return [f"used_bytes is {usage['used_bytes']} after the clock's correction, expected {expected_bytes}"]
    return []


run_case(run_scenario)
