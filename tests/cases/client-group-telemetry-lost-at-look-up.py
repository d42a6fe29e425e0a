#!/usr/bin/env python3
"""A drone's group telemetry must not be lost on lossless links when a distant member learns its certificate.

The drone copies one of its own gimbal commands into the telemetry, which makes the member look it up. Only the
datagrams without a command are checked. With --control there is no command.
"""

import re
import struct
import time

from lib_lab_clients import IS_CONTROL, Network, require, run_test

DESTINATION = ("239.2.3.1", 14550)
DATAGRAM_COUNT, COMMAND_INDEX = 200, 50


def build_frame(message_id, checksum_seed, sequence, payload):
    body = bytes([len(payload), 0, 0, sequence % 256, 1, 1]) + message_id.to_bytes(3, "little") + payload
    checksum = 0xFFFF
    for byte in body + bytes([checksum_seed]):
        value = (byte ^ checksum) & 0xFF
        value = (value ^ value << 4) & 0xFF
        checksum = (checksum >> 8 ^ value << 8 ^ value << 3 ^ value >> 4) & 0xFFFF
    return b"\xfd" + body + struct.pack("<H", checksum)


def test_look_up(stack):
    network, groups = Network(stack), [DESTINATION[0]]
    network.add_node("drone-1", {"m1": "172.16.1.1/24"}, role="drone", groups=groups)
    network.add_node("post-1", {"m1": "172.16.1.3/24", "m2": "172.16.2.3/24"}, role="post", groups=groups)
    network.add_node("engine-1", {"m2": "172.16.2.4/24", "m3": "172.16.3.4/24"}, groups=groups)
    network.add_node("engine-2", {"m3": "172.16.3.5/24"}, groups=groups)
    network.start_daemons(*network.nodes)
    receiver = network.open_receiver("engine-2", DESTINATION[1], DESTINATION[0])
    udp_socket = network.open_socket("drone-1")
    time.sleep(8)
    for index in range(DATAGRAM_COUNT):
        datagram = build_frame(30, 39, index, (b"index %04d" % index).ljust(28, b"\1"))  # ATTITUDE
        if index % 20 == 0:
            datagram += build_frame(0, 50, index, bytes([0, 0, 0, 0, 2, 3, 81, 4, 3]))  # HEARTBEAT
        if index == COMMAND_INDEX and not IS_CONTROL:
            datagram += build_frame(76, 152, index, b"\1" * 33)  # COMMAND_LONG
        udp_socket.sendto(datagram, DESTINATION)
        time.sleep(0.025)
    time.sleep(2)
    indexes = {int(re.search(rb"index (\d+)", payload)[1]) for payload in receiver.list_payloads()}
    require(indexes >= set(range(20, COMMAND_INDEX)), "the telemetry before the command did not arrive")
    missing_indexes = sorted(set(range(COMMAND_INDEX + 1, DATAGRAM_COUNT)) - indexes)
    print(f"missing: {missing_indexes}; drops of engine-2: {network.get_drops('engine-2', 'position')}")
    return [f"the datagrams {missing_indexes} without a command never arrived"] if missing_indexes else []


run_test(test_look_up)
