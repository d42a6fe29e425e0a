#!/usr/bin/env python3
"""Promise: the viewer of a stream with a fallback gets one continuous stream.

Fault: the offsets that hide an encoder's restart belong to the connection. After a later restart of a daemon, the
sequence numbers step back to the encoder's, and ffmpeg discards the packets. --control omits the encoder's restart.
"""

import itertools
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, LTE, Lab, Recorder, RtpStream, build_pair_scenario, iterate_at_rate

RULE = '\n[[rule]]\nclass = "video"\nports = 5600\nfallback_ports = 5700\n'


def send_frames(streams, duration_s):
    for index in iterate_at_rate(30, duration_s):
        for stream, size in streams:
            stream.send_frame(size, index % 30 == 0)


def check_sequence_numbers():
    with Lab(build_pair_scenario(LTE)) as lab:
        drone, post = lab.get_pair()
        drone.reload_config(suffix=RULE)
        recorder = Recorder(post.open_socket(5600))
        main, small = (RtpStream(drone.open_socket(), (post.address, port)) for port in (5600, 5700))
        streams = [(main, 6000), (small, 600)]
        main.sequence = 20_000
        send_frames(streams, 3)
        send_frames(streams[1:], 3)
        main.sequence = main.sequence + 600 if IS_CONTROL else 0
        send_frames(streams, 4)
        for node in (post, drone):
            node.restart_daemon()
            send_frames(streams, 4)
        time.sleep(1)
        numbers = [int.from_bytes(payload[2:4], "big") for payload in recorder.take_payloads()]
        return [
            f"expected rising sequence numbers, got {previous} and then {number}"
            for previous, number in itertools.pairwise(numbers)
            if (number - previous) % 2**16 >= 2**15
        ]


run_test(check_sequence_numbers)
