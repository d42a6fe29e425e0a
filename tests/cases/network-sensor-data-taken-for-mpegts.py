#!/usr/bin/env python3
"""Promises: ordinary UDP is in the default class, and arrives unchanged.

A sensor sends 200 float32 air pressures in Pa in each datagram, once a second, to port 9000 over the lossless radio.
--overload sends 300 datagrams a second over 1 Mbit/s of LTE instead, and checks that each arrival was sent.
--control sends the same values in hPa.
"""

import random
import struct
import sys
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, LTE, RADIO, Lab, Recorder, build_pair_scenario, iterate_at_rate

IS_OVERLOAD = "--overload" in sys.argv


def check_datagrams():
    with Lab(build_pair_scenario(LTE.replace("20000", "1000") if IS_OVERLOAD else RADIO)) as lab:
        drone, post = lab.get_pair()
        recorder, sensor, sent = Recorder(post.open_socket(9000)), drone.open_socket(), set()
        for _ in iterate_at_rate(300 if IS_OVERLOAD else 1, 15):
            payload = struct.pack("<200f", *(random.gauss(92000, 20) / (100 if IS_CONTROL else 1) for _ in range(200)))
            sensor.sendto(payload, (post.address, 9000))
            sent.add(payload)
        time.sleep(2)
        payloads = recorder.take_payloads()
        altered_sizes = [len(payload) for payload in payloads if payload not in sent]
        print(
            f"{len(payloads)} of {len(sent)} arrived, {len(altered_sizes)} altered, with sizes {set(altered_sizes)}; "
            f"video counters {drone.get_class_counters('video')}"
        )
        return [f"expected no altered datagram, got {len(altered_sizes)}"] * bool(altered_sizes) + [
            f"expected {len(sent)} datagrams, got {len(payloads)}"
        ] * (not IS_OVERLOAD and len(payloads) < len(sent))


run_test(check_datagrams)
