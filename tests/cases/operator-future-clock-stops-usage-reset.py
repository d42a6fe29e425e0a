#!/usr/bin/env python3
"""A metered link's total resets at 00:00 UTC on `reset_day`, and survives a clock that is set back.

The first start has a clock that is 10 years ahead, and is corrected after 2 s. The total then never resets, also
across restarts, so the link becomes spent for good. --control starts with the correct date.
"""

import time

from lib_fleet_file import DAY_S, IS_CONTROL, run_case

ALLOWANCE_BYTES = 10_000_000


def run_scenario(fleet):
    post, engine = fleet.add_node("post-1", 1, role="post"), fleet.add_node("engine-7", 7)
    post.attach_link("lte", has_endpoint=True)
    engine.attach_link("lte", metered=True, allowance_bytes=ALLOWANCE_BYTES)
    engine.enable_clock_offset()
    engine.set_clock_offset(0 if IS_CONTROL else 3650 * DAY_S)
    fleet.start_nodes()
    time.sleep(2)
    violations = []
    for month_number in range(4):
        engine.set_clock_offset(32 * DAY_S * month_number)
        time.sleep(1)
        engine.restart_daemon()
        engine.wait_for_peers()
        usage = engine.get_link_usage("lte")
        for _ in range(4):
            engine.post_message("post-1", "logs", bytes(1_000_000))
        message_count = len(post.drain_inbox("engine-7", "logs", 5, 4))
        print(f"month {month_number}: usage at its start={usage} message_count={message_count}")
        if usage["used_bytes"] > 500_000 or message_count != 4:
            violations.append(
                f"month {month_number} starts with used_bytes={usage['used_bytes']}, and {message_count} of 4 MB arrive"
            )
        time.sleep(1)
    return violations


run_case(run_scenario)
