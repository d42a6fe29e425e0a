#!/usr/bin/env python3
"""Promises: and docs/classification.md (events are "kept" and "may take until max_deadline_ms").

An autopilot sends 10 Hz of state and 5 Hz of COMMAND_ACK, 6 kbit/s in total, over the satellite at 10% loss. At least
98% of the acknowledgements must arrive. --radio adds the serial radio. --control leaves the state messages out.
"""

import sys
import time

from lib.harness import run_test
from lib_clients import (
    IS_CONTROL,
    RADIO,
    SATELLITE,
    Lab,
    Recorder,
    build_mavlink_frame,
    build_pair_scenario,
    iterate_at_rate,
)

LOSS = next((argument[7:] for argument in sys.argv if argument.startswith("--loss=")), "0.1")
MEDIA = [RADIO] if "--radio-only" in sys.argv else [SATELLITE] + [RADIO] * ("--radio" in sys.argv)
HEARTBEAT, ATTITUDE, GLOBAL_POSITION_INT, COMMAND_ACK = 0, 30, 33, 77


def check_acknowledgements():
    with Lab(build_pair_scenario(*[medium.replace(" }", f", loss = {LOSS} }}") for medium in MEDIA])) as lab:
        drone, post = lab.get_pair(settle_s=6)
        recorder, autopilot, sent_ids = Recorder(post.open_socket(14550)), drone.open_socket(), []
        for tick in iterate_at_rate(20, 40):
            messages = [(HEARTBEAT, 9)] * (tick % 20 == 0) + [(COMMAND_ACK, 10)] * (tick % 4 == 3)
            if tick % 4 == 0 and not IS_CONTROL:
                messages += [(GLOBAL_POSITION_INT, 28), (ATTITUDE, 28)]
            for message_id, size in messages:
                autopilot.sendto(build_mavlink_frame(message_id, b"\1" * size, len(sent_ids)), (post.address, 14550))
                sent_ids.append(message_id)
        time.sleep(3)
        received_ids = [payload[7] for payload in recorder.take_payloads()]
        print(
            {key: f"{received_ids.count(key)} of {sent_ids.count(key)}" for key in sorted(set(sent_ids))},
            "position counters at the sender:",
            drone.get_class_counters("position"),
        )
        ratio = received_ids.count(COMMAND_ACK) / sent_ids.count(COMMAND_ACK)
        return [f"expected at least 98% of COMMAND_ACK, got {ratio:.1%}"] * (ratio < 0.98)


run_test(check_acknowledgements)
