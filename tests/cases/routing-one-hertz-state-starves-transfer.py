#!/usr/bin/env python3
"""docs/classification.md, MAVLink: state is thinned "while a datagram of the flow has waited 500 ms, ... and sooner if
that lets packets grow stale", and after a transfer was shed "state gets one packet in five".

An autopilot on a lossless 64 kbit/s radio sends heartbeats, ATTITUDE at 10 Hz, ADSB_VEHICLE for 130 aircraft at 1 Hz
each, and 25 PARAM_VALUE a second. A third of the parameters must arrive. With --control there are 40 aircraft, which
fit.
"""

import statistics
import struct
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, RADIO, Lab, Recorder, build_mavlink_frame, build_pair_scenario, iterate_at_rate

RATE_HZ, DURATION_S, AIRCRAFT_COUNT = 50, 30, 40 if IS_CONTROL else 130
MESSAGE_IDS = {"HEARTBEAT": 0, "PARAM_VALUE": 22, "ATTITUDE": 30, "ADSB_VEHICLE": 246}


def list_messages(tick):
    """Returns the (name, payload) pairs of one tick. Each payload is unique."""
    stamp = struct.pack("<I", tick + 1)
    messages = [
        (name, stamp.ljust(size, b"\1"))
        for name, size, period in (("HEARTBEAT", 9, RATE_HZ), ("ATTITUDE", 28, 5), ("PARAM_VALUE", 25, 2))
        if tick % period == 0
    ]
    for aircraft in range(tick % RATE_HZ, AIRCRAFT_COUNT, RATE_HZ):
        messages.append(("ADSB_VEHICLE", (struct.pack("<I", aircraft + 1) + stamp).ljust(38, b"\1")))
    return messages


def check_transfer():
    send_times = {name: {} for name in MESSAGE_IDS}
    with Lab(build_pair_scenario(RADIO)) as lab:
        drone, post = lab.get_pair(settle_s=4)
        recorder, autopilot = Recorder(post.open_socket(14550)), drone.open_socket()
        for tick in iterate_at_rate(RATE_HZ, DURATION_S):
            for name, payload in list_messages(tick):
                frame = build_mavlink_frame(MESSAGE_IDS[name], payload, tick)
                send_times[name][frame] = time.monotonic()
                autopilot.sendto(frame, (post.address, 14550))
        time.sleep(2.5)
    assert len(recorder.arrivals) > DURATION_S, "no telemetry arrived"
    violations = []
    for name, times in send_times.items():
        ages_ms = [(arrival - times[frame]) * 1000 for arrival, frame in recorder.arrivals if frame in times]
        median_ms = statistics.median(ages_ms or [0])
        print(summary := f"{name}: {len(ages_ms)} of {len(times)} arrived, with a median age of {median_ms:.0f} ms")
        if name == "PARAM_VALUE" and len(ages_ms) < len(times) / 3:
            violations.append(summary)
    return violations


run_test(check_transfer)
