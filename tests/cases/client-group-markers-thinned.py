#!/usr/bin/env python3
"""Distinct TAK map events must all cross a forwarder in a fleet of four nodes on an idle mesh.

Another node sends five tracks a second, each from a new source port as the socat recipe does. With --control it sends
them from one port.
"""

import re
import time

from lib_lab_clients import IS_CONTROL, Lab, format_cot_event, require, run_test, start_periodic

DESTINATION = ("239.2.3.1", 6969)
# A spot marker, a drawn shape, a route and a deletion.
EVENT_TYPES = ["b-m-p-s-m", "u-d-f", "b-m-r", "t-x-d-d"]
EVENT_COUNT = 20
SCENARIO = """
duration_s = 3
certificates = true
group = [{ name = "engine", count = 3, media = ["mesh"] }, { name = "post", media = ["mesh"] }]
flow = [{ class = "position", from = "engine", to = "post", rate_hz = 1, payload_bytes = 100 }]

[[medium]]
name = "mesh"
type = "shared"
broadcast = true
rate_kbit = 20000
delay_ms = 5
hears = [{ nodes = "post", peers = "engine" }]
"""


def list_event_indexes(receiver):
    return [int(match[1]) for payload in receiver.list_payloads() if (match := re.search(rb"item-(\d+)", payload))]


def test_map_events(stack):
    lab = Lab(stack, SCENARIO, {"*": {"groups": [DESTINATION[0]]}})
    receivers = {node: lab.open_receiver(node, DESTINATION[1], DESTINATION[0]) for node in ("post-1", "engine-2")}
    track_sockets = lab.open_sockets("engine-3", 1 if IS_CONTROL else 240)[0]
    event_socket = lab.open_socket("engine-1")
    time.sleep(3)

    def send_track(index):
        track_sockets[index % len(track_sockets)].sendto(format_cot_event(f"track-{index % 5}", "a-f-G"), DESTINATION)

    start_periodic(stack, 0.2, send_track)
    time.sleep(29)
    for index in range(EVENT_COUNT):
        event_socket.sendto(format_cot_event(f"item-{index}", EVENT_TYPES[index % len(EVENT_TYPES)]), DESTINATION)
        time.sleep(0.5)
    time.sleep(2)
    require(len(list_event_indexes(receivers["post-1"])) == EVENT_COUNT, "the forwarder did not receive every event")
    indexes = list_event_indexes(receivers["engine-2"])
    print(f"engine-2 received the events {indexes}")
    print("position drops:", {node: lab.get_drops(node, "position") for node in ("engine-1", "post-1", "engine-2")})
    if indexes == list(range(EVENT_COUNT)):
        return []
    return [f"engine-2 received {len(indexes)} of {EVENT_COUNT} distinct events on a lossless mesh"]


run_test(test_map_events)
