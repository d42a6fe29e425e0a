#!/usr/bin/env python3
"""Promise: and the changelog: MAVLink that is not aligned to datagrams arrives intact.

A serial bridge starts inside a frame, and sends 2,000 bytes a second in 32-byte datagrams over the lossless radio and
satellite. The received bytes must equal the sent ones. --control starts at a frame.
"""

import random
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


def check_stream():
    generator = random.Random(1)
    stream = b"".join(build_mavlink_frame(30, generator.randbytes(28), index) for index in range(300))[
        0 if IS_CONTROL else 17 :
    ]
    datagrams = [stream[offset : offset + 32] for offset in range(0, len(stream), 32)]
    with Lab(build_pair_scenario(RADIO, SATELLITE)) as lab:
        drone, post = lab.get_pair()
        recorder, bridge = Recorder(post.open_socket(14550)), drone.open_socket()
        for index in iterate_at_rate(62.5, len(datagrams) / 62.5):
            bridge.sendto(datagrams[index], (post.address, 14550))
        time.sleep(2)
        indexes = [datagrams.index(payload) for payload in recorder.take_payloads()]
        print(
            f"{len(indexes)} of {len(datagrams)} arrived, first {indexes[:30]}; "
            f"default {drone.get_class_counters('default')}"
        )
        return ["expected every datagram in order"] * (indexes != list(range(len(datagrams))))


run_test(check_stream)
