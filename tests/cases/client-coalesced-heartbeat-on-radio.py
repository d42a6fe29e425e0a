#!/usr/bin/env python3
"""Promise: a MAVLink program that puts several whole frames in a datagram uses the tunnel unchanged.

Fault: one heartbeat makes the whole datagram a `command`, and the radio cannot transmit more than about 400 bytes
within 80 ms. A bridge that sends 19 kbit/s of telemetry in four 600-byte datagrams a second then loses every
datagram with a heartbeat on an idle lossless 64 kbit/s radio, while all other datagrams arrive. The ground station
declares the link lost. --control sends each heartbeat in a datagram of its own.
"""

import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, RADIO, Lab, Recorder, build_mavlink_frame, build_pair_scenario, iterate_at_rate

DURATION_S, TELEMETRY = 20, build_mavlink_frame(30, bytes(28)) * 15


def check_heartbeats():
    with Lab(build_pair_scenario(RADIO)) as lab:
        drone, post = lab.get_pair()
        recorder, sender = Recorder(post.open_socket(14550)), drone.open_socket()
        for index in iterate_at_rate(4, DURATION_S):
            heartbeat = build_mavlink_frame(0, bytes(9), index) * (index % 4 == 0)
            for datagram in filter(None, (heartbeat, TELEMETRY) if IS_CONTROL else (heartbeat + TELEMETRY,)):
                sender.sendto(datagram, (post.address, 14550))
        time.sleep(2)
        payloads = recorder.take_payloads()
        heartbeat_count = sum(payload[7] == 0 for payload in payloads)
        print(
            f"heartbeats: {heartbeat_count} of {DURATION_S}; other datagrams: {len(payloads) - heartbeat_count}; "
            f"sender: {drone.get_class_counters('command')}; receiver: {post.get_class_counters('command')}"
        )
        return [f"expected {DURATION_S} heartbeats, got {heartbeat_count}"] * (heartbeat_count < DURATION_S - 2)


run_test(check_heartbeats)
