#!/usr/bin/env python3
"""Promise (docs/classification.md): "a flow whose next datagrams continue none returns to `default`".

Fault: none. A sensor sends five MessagePack maps a second to port 1234 over the lossless radio. A map starts with 0x8N,
which is RTP version 2, and bytes 8 to 11 differ in each record, so each is a new RTP source and the flow stays media
for 1,024 datagrams. With --dscp the records go to port 9000 with AF41. With --control they go to port 1235.
"""

import socket
import struct
import sys
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, RADIO, Lab, Recorder, build_pair_scenario, iterate_at_rate

HAS_DSCP = "--dscp" in sys.argv
PORT = 1235 if IS_CONTROL else 9000 if HAS_DSCP else 1234
AF41_TOS = 0x88


def check_records():
    with Lab(build_pair_scenario(RADIO)) as lab:
        drone, post = lab.get_pair()
        recorder, sensor, sent = Recorder(post.open_socket(PORT)), drone.open_socket(), []
        if HAS_DSCP:
            sensor.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, AF41_TOS)
        for _ in iterate_at_rate(5, 15):
            # msgpack.packb({"t": time.time(), "wind_kmh": 42.5})
            sent.append(struct.pack("!4sd10sd", b"\x82\xa1t\xcb", time.time(), b"\xa8wind_kmh\xcb", 42.5))
            sensor.sendto(sent[-1], (post.address, PORT))
        time.sleep(2)
        payloads = recorder.take_payloads()
        for traffic_class in ("default", "voice", "video"):
            print(traffic_class, drone.get_class_counters(traffic_class))
        return [f"expected {len(sent)} records, got {len(payloads)}"] * (payloads != sent)


run_test(check_records)
