#!/usr/bin/env python3
"""A metered total survives wrong dates; a clock that returns to a month gets that month's total back.

A vehicle without a clock battery boots at a fixed old time shortly before midnight. After 3 MB with the correct date,
it boots twice without a correction, and its clock is then corrected. --control uses an old time at noon.
"""

import calendar
import time

from lib_fleet_file import IS_CONTROL, run_case, send_datagrams

BOOT_TIME = calendar.timegm((2024, 6, 10, 11 if IS_CONTROL else 23, 59, 57))


def run_scenario(fleet):
    post, engine = fleet.add_node("post-1", 1, role="post"), fleet.add_node("engine-2", 2)
    post.attach_link("lte", has_endpoint=True)
    engine.attach_link("lte", metered=True, allowance_bytes=5_000_000)
    engine.enable_clock_offset()
    fleet.start_nodes()
    post.open_socket(port=9000)
    send_datagrams(engine, post.address, 9000, 2750)
    time.sleep(2)
    previous_bytes = engine.get_link_usage("lte")["used_bytes"]
    for _ in range(2):
        engine.stop_daemon()
        engine.reboot_host()
        engine.set_clock_offset(BOOT_TIME - time.time())
        engine.start_daemon()
        time.sleep(6)
    engine.set_clock_offset(0)
    time.sleep(3)
    used_bytes = engine.get_link_usage("lte")["used_bytes"]
    return [f"the total fell from {previous_bytes} to {used_bytes} bytes"] if used_bytes < previous_bytes else []


run_case(run_scenario)
