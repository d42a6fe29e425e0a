#!/usr/bin/env python3
"""With only a satellite link, packets keep flowing, and traffic that fits it is delivered (docs/promises.md).

An autopilot sends three state messages at 25 Hz and a heartbeat a second, 31 kbit/s of payload, over a lossless
64 kbit/s satellite link. In 20 s, 75% of the messages must arrive. With --control the link has 256 kbit/s.
"""

import struct
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, SATELLITE, Lab, Recorder, build_mavlink_frame, build_pair_scenario, iterate_at_rate

RATE_HZ, DURATION_S = 25, 20
HEARTBEAT, STATE_MESSAGES = (0, 9), [(30, 28), (105, 62), (32, 28)]  # Each is a message id and a payload size.


def check_telemetry():
    with Lab(build_pair_scenario(SATELLITE.replace("2000", "256" if IS_CONTROL else "64"))) as lab:
        drone, post = lab.get_pair(settle_s=8)
        recorder, autopilot, sent_count = Recorder(post.open_socket(14550)), drone.open_socket(), 0
        for tick in iterate_at_rate(RATE_HZ, DURATION_S):
            for message_id, size in [HEARTBEAT] * (tick % RATE_HZ == 0) + STATE_MESSAGES:
                frame = build_mavlink_frame(message_id, struct.pack("<I", tick).ljust(size, b"\1"), sent_count)
                autopilot.sendto(frame, (post.address, 14550))
                sent_count += 1
            if tick % (4 * RATE_HZ) == RATE_HZ:
                path = drone.get_status("/v1/peers/post-1")["paths"][0]
                keys = "state", "queue_delay_ms", "send_rate_kbit", "allowed_rate_kbit"
                print(f"{tick // RATE_HZ} s: {len(recorder.arrivals)} arrived;", {key: path[key] for key in keys})
        time.sleep(2)
        print(f"bytes on the link: {drone.get_status()['links'][0]['sent_bytes']}")
    summary = f"{len(recorder.arrivals)} of {sent_count} messages arrived"
    print(summary)
    return [summary] * (len(recorder.arrivals) < 0.75 * sent_count)


run_test(check_telemetry)
