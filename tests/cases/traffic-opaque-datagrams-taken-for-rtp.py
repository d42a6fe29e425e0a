#!/usr/bin/env python3
"""Promise (docs/classification.md): on port 1234 or 5004 only RTP and MPEG-TS are media, and the rest is `default`.

Fault: none. A sensor sends five encrypted (random) 60-byte records a second to port 1234 over the lossless radio. The
first record that parses as an RTP header makes the flow `video`, and no later record arrives. With --dscp the records
go to port 9000 with AF41. With --control they go to port 1235.
"""

import random
import socket
import sys
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, RADIO, Lab, Recorder, build_pair_scenario, iterate_at_rate

HAS_DSCP = "--dscp" in sys.argv
PORT = 1235 if IS_CONTROL else 9000 if HAS_DSCP else 1234
AF41_TOS = 0x88


def check_datagrams():
    with Lab(build_pair_scenario(RADIO)) as lab:
        drone, post = lab.get_pair()
        recorder, sensor, sent = Recorder(post.open_socket(PORT)), drone.open_socket(), []
        if HAS_DSCP:
            sensor.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, AF41_TOS)
        generator = random.Random(1)
        for _ in iterate_at_rate(5, 15):
            sent.append(generator.randbytes(60))
            sensor.sendto(sent[-1], (post.address, PORT))
        time.sleep(2)
        payloads = recorder.take_payloads()
        for traffic_class in ("default", "voice", "video"):
            print(traffic_class, drone.get_class_counters(traffic_class))
        return [] if payloads == sent else [f"expected {len(sent)} datagrams, got {len(payloads)}"]


run_test(check_datagrams)
