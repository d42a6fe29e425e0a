#!/usr/bin/env python3
"""The event log lists each alert's start, and the status gives each problem's duration.

Another program holds the dashboard's port. The status has an alert, but without a duration, and the event log never
lists it. --control leaves the port free.
"""

import socket
import time

from lib_fleet_file import IS_CONTROL, run_case


def run_scenario(fleet):
    post, _engine = fleet.add_node("post-1", 1, role="post", dashboard="127.0.0.1:7471"), fleet.add_node("engine-7", 7)
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is post)
    if not IS_CONTROL:
        post.open_socket(kind=socket.SOCK_STREAM, port=7471).listen()
    fleet.start_nodes()
    time.sleep(15)
    messages = {event["message"] for event in post.get_json("/v1/events")["events"]}
    return [
        f"the alert {alert['message']!r} has duration_ms={alert['duration_ms']} and no event"
        for alert in post.get_status()["alerts"]
        if alert["message"] not in messages or alert["duration_ms"] is None
    ]


run_case(run_scenario)
