#!/usr/bin/env python3
"""The event log must list events oldest first, also after the wall clock was set back.

A link goes down, the daemon's wall clock is set back by an hour, and the link returns. --control omits the step.
"""

import time

from lib.harness import run_test, wait_until
from lib_certified_record import IS_CONTROL, Fleet


def check_order():
    with Fleet(["post-1", "crew-1"], disk_mib=64) as fleet:
        post, crew = fleet.nodes.values()
        fleet.connect_all("mesh", delay_ms=5)
        fleet.write_configs()
        fleet.start_daemons()
        post.wait_for_peer(crew)
        time.sleep(6)

        def list_kinds():
            return [event["kind"] for event in post.get_events() if event["topic"] == "peer" and event["severity"]]

        fleet.set_isolation(crew, True)
        wait_until(lambda: any("contact lost" in event["message"] for event in post.get_events()), 30, "the alert")
        post.set_wall_clock_offset(0 if IS_CONTROL else -3600)
        time.sleep(2)
        fleet.set_isolation(crew, False)
        wait_until(lambda: "cleared" in list_kinds(), 30, "the alert's end")
        print(post.run_cli("events").stdout)
        if list_kinds()[-1] != "cleared":
            return ["the log lists the end of the outage before its start, and ends with a failure that is over"]
        return []


run_test(check_order)
