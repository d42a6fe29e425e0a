#!/usr/bin/env python3
"""docs/classification.md: UDP with DSCP EF is voice unless it is MAVLink, and a flow has one class.

A G.711 mu-law RTP call with DSCP EF uses port 18570, which is in the default RTP range of common telephony programs and
in a MAVLink range. It starts with 0.4 s of a quiet line with a small DC offset (bytes 0xfe and 0xfd), and continues
with a tone. Every packet must be voice. With --control the port is 18580.
"""

import random
import socket
import struct
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, MESH, Lab, build_pair_scenario, iterate_at_rate

PORT, RATE_HZ, DURATION_S, QUIET_COUNT = 18580 if IS_CONTROL else 18570, 50, 4, 20
TONE = bytes([0xFF, 0xA2, 0x9B, 0xA2, 0xFF, 0x22, 0x1B, 0x22]) * 20


def check_class():
    with Lab(build_pair_scenario(MESH)) as lab:
        drone, post = lab.get_pair()
        generator = random.Random(1)
        with post.open_socket(PORT), drone.open_socket() as phone:
            phone.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, 46 << 2)
            for tick in iterate_at_rate(RATE_HZ, DURATION_S):
                samples = bytes(generator.choices([0xFE, 0xFD], [9, 1], k=160)) if tick < QUIET_COUNT else TONE
                phone.sendto(struct.pack("!BBHII", 0x80, 0, tick, 160 * tick, 1) + samples, (post.address, PORT))
            time.sleep(1)
        classes = "command", "voice", "position", "default"
        counts = {name: drone.get_class_counters(name).get("offered_packets", 0) for name in classes}
    print(f"packets by class: {counts}")
    return [f"expected only voice, got {counts}"] * (counts["voice"] < RATE_HZ * DURATION_S)


run_test(check_class)
