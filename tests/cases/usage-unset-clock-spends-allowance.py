#!/usr/bin/env python3
"""A metered total survives wrong dates, and a link is spent only at 100% of the month's allowance.

A vehicle without a clock battery boots on 1970-01-01 each day, and its clock is then corrected. It uses 60% of its
allowance on 31 January, and 60% on 1 February. On 2 February its link must carry traffic, also before the correction.
--control boots with the correct date.
"""

import calendar
import time

from lib_fleet_file import IS_CONTROL, count_datagrams, require, run_case, send_datagrams

ALLOWANCE_BYTES = 5_000_000


def run_scenario(fleet):
    post, engine = fleet.add_node("post-1", 1, role="post"), fleet.add_node("engine-2", 2)
    post.attach_link("lte", has_endpoint=True)
    engine.attach_link("lte", metered=True, allowance_bytes=ALLOWANCE_BYTES)
    engine.enable_clock_offset()
    fleet.generate_configs()
    for node in fleet.nodes:
        node.deploy_config()
    post.start_daemon()
    receiver = post.open_socket(port=9000)

    def set_date(*date):
        engine.set_clock_offset(calendar.timegm((*date, 8, 0, 0)) - time.time())

    def boot_engine(*date):
        set_date(*(date if IS_CONTROL else (1970, 1, 1)))
        engine.start_daemon()
        engine.wait_for_peers("post-1")
        time.sleep(2.5)

    for date in ((2027, 1, 31), (2027, 2, 1)):
        boot_engine(*date)
        set_date(*date)
        time.sleep(2.5)
        send_datagrams(engine, post.address, 9000, 2750)
        require(count_datagrams(receiver) > 2500, f"the link did not carry the traffic of {date}")
        time.sleep(2)
        print(date, engine.get_link_usage("lte"))
        engine.stop_daemon()
        engine.reboot_host()
    boot_engine(2027, 2, 2)
    usage = engine.get_link_usage("lte")
    send_datagrams(engine, post.address, 9000, 100)
    count = count_datagrams(receiver)
    print(f"usage={usage} count={count}")
    return [f"the total is {usage['used_bytes']} bytes, and {count} of 100 packets arrived"] if count < 90 else []


run_case(run_scenario)
