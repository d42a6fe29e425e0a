#!/usr/bin/env python3
"""docs/classification.md, MAVLink: under overload, state is "thinned, to no less than one a second for each sender,
message and instance".

An autopilot sends ATTITUDE at 250 Hz, about 1.6 times what the lossless radio carries, and GLOBAL_POSITION_INT and
SYS_STATUS at 1 Hz. 90% of each of those two must arrive. With --control ATTITUDE is sent at 100 Hz, which fits.
"""

import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, RADIO, Lab, Recorder, build_mavlink_frame, build_pair_scenario, iterate_at_rate

RATE_HZ, DURATION_S, ATTITUDE_COUNT, ATTITUDE = 50, 30, 2 if IS_CONTROL else 5, 30
# The message id, payload size and phase in cycles of each message that is sent at 1 Hz.
MESSAGES = {"HEARTBEAT": (0, 9, 0), "GLOBAL_POSITION_INT": (33, 28, 4), "SYS_STATUS": (1, 31, 30)}


def check_state():
    with Lab(build_pair_scenario(RADIO)) as lab:
        drone, post = lab.get_pair(settle_s=4)
        recorder, autopilot = Recorder(post.open_socket(14550)), drone.open_socket()
        for tick in iterate_at_rate(RATE_HZ, DURATION_S):
            messages = [(message_id, size) for message_id, size, phase in MESSAGES.values() if tick % RATE_HZ == phase]
            for message_id, size in [(ATTITUDE, 28)] * ATTITUDE_COUNT + messages:
                autopilot.sendto(build_mavlink_frame(message_id, b"\1" * size, tick), (post.address, 14550))
        time.sleep(2)
        print(f"sender's counters: {drone.get_class_counters('position')}")
    assert len(recorder.arrivals) > DURATION_S, "no telemetry arrived"
    violations = []
    for name, (message_id, *_) in MESSAGES.items():
        count = sum(payload[7] == message_id for _, payload in recorder.arrivals)
        print(summary := f"{name}: {count} of {DURATION_S} arrived")
        if count < 0.9 * DURATION_S:
            violations.append(summary)
    return violations


run_test(check_state)
