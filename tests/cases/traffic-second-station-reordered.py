#!/usr/bin/env python3
"""docs/classification.md, MAVLink: a ground station is recognized by "system 255, component 190, or its heartbeat", its
flow is `command`, and it stays in order. Only messages of other senders leave it.

One station with the ids 254 and 230 sends heartbeats and PARAM_SET, 20 a second, over a mesh and LTE with 20% loss.
--control gives it the system id 255.
"""

import struct
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, Lab, Recorder, build_mavlink_frame, build_pair_scenario, iterate_at_rate

MESH = '{ name = "mesh", type = "shared", rate_kbit = 50000, delay_ms = 10, loss = 0.2 }'
LTE = '{ name = "lte", type = "access", wired = "post", rate_kbit = 20000, delay_ms = 30, loss = 0.2 }'
SYSTEM_ID, COMPONENT_ID = 255 if IS_CONTROL else 254, 230
HEARTBEAT, PARAM_SET, GROUND_STATION_TYPE = 0, 23, 6


def check_order():
    with Lab(build_pair_scenario(MESH, LTE)) as lab:
        drone, post = lab.get_pair()
        recorder, station, send_times = Recorder(drone.open_socket(14550)), post.open_socket(), []
        for index in iterate_at_rate(20, 15):
            message_id, size = (HEARTBEAT, 9) if index % 10 == 0 else (PARAM_SET, 23)
            payload = struct.pack("<IB", index, GROUND_STATION_TYPE).ljust(size, b"\1")
            send_times.append(time.monotonic())
            station.sendto(
                build_mavlink_frame(message_id, payload, index, SYSTEM_ID, COMPONENT_ID), (drone.address, 14550)
            )
        time.sleep(2)
        counters = {name: post.get_class_counters(name) for name in ("command", "position")}
    arrivals = [(struct.unpack_from("<I", payload, 10)[0], arrival_time) for arrival_time, payload in recorder.arrivals]
    assert len(arrivals) > len(send_times) / 2, "too few messages arrived"
    overtaken_count = sum(
        index < max(earlier for earlier, _ in arrivals[: count + 1]) for count, (index, _) in enumerate(arrivals)
    )
    late_count = sum(arrival_time - send_times[index] > 0.08 for index, arrival_time in arrivals)
    print(f"{len(arrivals)} of {len(send_times)} arrived, {overtaken_count} overtaken, {late_count} after 80 ms")
    print(counters)
    violations = [f"{overtaken_count} messages of one station were overtaken"] if overtaken_count else []
    if count := counters["position"].get("offered_packets"):
        violations.append(f"{count} of the station's {len(send_times)} messages were sent in the position class")
    return violations


run_test(check_order)
