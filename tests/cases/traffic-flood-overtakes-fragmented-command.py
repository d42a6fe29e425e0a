#!/usr/bin/env python3
"""docs/promises.md, P1: commands arrive in order.

A program sends pairs of commands on one socket: one of 3,000 bytes, which the host fragments, and a short one. Another
sends bursts of default traffic faster than the daemon reads them, without overflowing the tunnel's queue.
--control sends no bursts.
"""

import select
import socket
import struct
import time

from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts

PORT, PAIR_COUNT, UDP_SEGMENT = 9000, 60, 103


def run_scenario():
    post, engine = create_pair()
    for host in (post, engine):
        host.config["rule"] = [{"class": "command", "protocol": "udp", "ports": str(PORT)}]
    start_hosts(post, engine)
    time.sleep(2)
    receiver, sender, flood = engine.create_socket(), post.create_socket(), post.create_socket()
    receiver.bind(("", PORT))
    flood.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 20)
    sequences = []
    for index in range(PAIR_COUNT):
        for _ in range(0 if IS_CONTROL else 200):
            flood.sendto(bytes(20 * 60), (engine.address, 7))
        for offset, size in enumerate((3000, 4)):
            sender.sendto(struct.pack("<I", 2 * index + offset).ljust(size), (engine.address, PORT))
        while select.select([receiver], [], [], 0.1)[0]:
            sequences.append(struct.unpack_from("<I", receiver.recv(4000))[0])
    require(len(sequences) > PAIR_COUNT, "delivery of the commands")
    overtaken_count = sum(first > second for first, second in zip(sequences, sequences[1:], strict=False))
    summary = f"{len(sequences)} of {2 * PAIR_COUNT} commands arrived, and {overtaken_count} were overtaken"
    print(summary)
    return [summary] if overtaken_count else []


run_case(run_scenario)
