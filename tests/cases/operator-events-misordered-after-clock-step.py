#!/usr/bin/env python3
"""The event log lists its events oldest first, also across clock changes.

A link goes down, the daemon's wall clock is set back by an hour, and the link returns. The log is sorted by wall time,
so the outage ends before it starts, and the newest line says that the link is down. --control leaves the clock alone.
"""

import time

from lib_fleet_file import IS_CONTROL, run_case, wait_until
from lib_operator import require


def list_link_events(node):
    return [event["kind"] for event in node.get_json("/v1/events")["events"] if event["message"] == "link is down"]


def run_scenario(fleet):
    post, engine = fleet.add_node("post-1", 1, role="post"), fleet.add_node("engine-7", 7)
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is post)
        node.attach_link("lte", has_endpoint=node is post)
    engine.enable_clock_offset()
    fleet.start_nodes()
    engine.run_ip("link set lte down")
    require(wait_until(lambda: list_link_events(engine), 20), "the outage was not logged")
    engine.set_clock_offset(0 if IS_CONTROL else -3600)
    time.sleep(2)
    engine.run_ip("link set lte up")
    require(wait_until(lambda: len(list_link_events(engine)) == 2, 20), "the outage's end was not logged")
    print(engine.run_cli("events").stdout)
    kinds = list_link_events(engine)
    return [] if kinds == ["raised", "cleared"] else [f"the outage's events are in the order {kinds}"]


run_case(run_scenario)
