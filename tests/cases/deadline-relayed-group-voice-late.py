#!/usr/bin/env python3
"""Promise: a real-time packet is delivered before its deadline or not at all, also through a relay and to a group.

Fault: a truck sends 50 Hz group voice (60 bytes) on a mesh with 12 ms of delay and 10% loss. One member is behind a
relay, which is a member too. The rate between the truck and the relay falls from 20 Mbit/s to 200 kbit/s. The
truck's own broadcasts and copies then queue there, and both members get voice that is older than 150 ms. Six
separate crews run at once, because it does not happen to each. --control keeps the rate. The environment may
override RATE_KBIT and VOICE_RATE_HZ.
"""

import os
import tempfile
import time

from lib.datagrams import DatagramRecorder, Flow, load_datagrams
from lib.harness import DEADLINES_MS, Fleet, run_test
from lib_record import IS_CONTROL

RATE_KBIT, VOICE_RATE_HZ = float(os.environ.get("RATE_KBIT", 200)), float(os.environ.get("VOICE_RATE_HZ", 50))
GROUP_ADDRESS, CREW_COUNT = "239.192.41.1", 6


def check_voice_ages():
    names = [f"{role}{index}" for index in range(CREW_COUNT) for role in ("truck", "relay", "drone")]
    with Fleet(names, disk_mib=32) as fleet, tempfile.TemporaryDirectory() as output_directory:
        crews = [[fleet.nodes[name] for name in names[index : index + 3]] for index in range(0, len(names), 3)]
        for truck, relay, drone in crews:
            relay.node_options["relay"] = True
            truck.groups = relay.groups = drone.groups = [GROUP_ADDRESS]
            fleet.add_peering(truck, drone)
            for node in (truck, drone):
                fleet.add_peering(node, relay)
                fleet.set_link("mesh", node, relay, delay_ms=12, jitter_ms=3, loss=0.1, rate_kbit=20000)
        fleet.start_daemons()
        for truck, _, drone in crews:
            truck.wait_for_peer(drone)
        time.sleep(2)
        flows = [Flow("voice", truck, members, VOICE_RATE_HZ, 60, GROUP_ADDRESS) for truck, *members in crews]
        with DatagramRecorder(flows, output_directory):
            time.sleep(5)
            for truck, relay, _ in [] if IS_CONTROL else crews:
                fleet.set_link("mesh", truck, relay, rate_kbit=RATE_KBIT)
            time.sleep(20)
        send_times, receptions = load_datagrams(output_directory)
    violations = []
    for member_name in (member.name for flow in flows for member in flow.receivers):
        ages = [
            (receive_time - send_times[flow_index, sequence]) * 1000
            for flow_index, sequence, receive_time, name, _ in receptions
            if name == member_name
        ]
        if late_count := sum(age_ms > DEADLINES_MS["voice"] for age_ms in ages):
            violations.append(f"{member_name}: {late_count} of {len(ages)} packets late, up to {max(ages):.0f} ms")
    return violations


run_test(check_voice_ages)
