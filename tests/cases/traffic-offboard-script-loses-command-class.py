#!/usr/bin/env python3
"""Promise (docs/classification.md): control messages that are not an autopilot's echo are `command`.

Fault: none. A script at the post uses the ids 1 and 1. It sends SET_POSITION_TARGET_LOCAL_NED at 50 Hz and, after
the first second, one TIMESYNC, over a mesh and LTE with 20% loss. That one message moves every later setpoint to
`position`. --control omits the TIMESYNC. --system=N selects another system id.
"""

import struct
import sys
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, Lab, Recorder, build_mavlink_frame, build_pair_scenario, iterate_at_rate

MESH = '{ name = "mesh", type = "shared", rate_kbit = 50000, delay_ms = 10, loss = 0.2 }'
LTE = '{ name = "lte", type = "access", wired = "post", rate_kbit = 20000, delay_ms = 30, loss = 0.2 }'
SET_POSITION_TARGET_LOCAL_NED, TIMESYNC = 84, 111
SYSTEM_ID = next((int(argument[9:]) for argument in sys.argv if argument.startswith("--system=")), 1)


def check_setpoints():
    with Lab(build_pair_scenario(MESH, LTE)) as lab:
        drone, post = lab.get_pair()
        recorder, script, send_times = Recorder(drone.open_socket(14540)), post.open_socket(), []
        for index in iterate_at_rate(50, 15):
            if index == 50 and not IS_CONTROL:
                payload = struct.pack("<2q", 0, time.time_ns())
                script.sendto(build_mavlink_frame(TIMESYNC, payload, index, SYSTEM_ID), (drone.address, 14540))
            send_times.append(time.monotonic())
            payload = struct.pack("<I11fH3B", index, 1, 2, -10, *[0] * 8, 0xDF8, 1, 1, 1)
            frame = build_mavlink_frame(SET_POSITION_TARGET_LOCAL_NED, payload, index, SYSTEM_ID)
            script.sendto(frame, (drone.address, 14540))
        time.sleep(1)
        print({name: post.get_class_counters(name) for name in ("command", "position")})
    ages = [
        arrival_time - send_times[struct.unpack_from("<I", frame, 10)[0]]
        for arrival_time, frame in recorder.arrivals
        if frame[7] == SET_POSITION_TARGET_LOCAL_NED
    ]
    missed_count = len(send_times) - sum(age <= 0.08 for age in ages)
    print(f"sent={len(send_times)} received={len(ages)} missed={missed_count} max_age_ms={max(ages) * 1000:.0f}")
    return [f"{missed_count} of {len(send_times)} setpoints missed 80 ms"] * (missed_count > len(send_times) / 100)


run_test(check_setpoints)
