#!/usr/bin/env python3
"""A small command overtakes the preceding fragmented command of the same flow ("They arrive in order").

One socket sends 100 pairs on an idle lossless link: a 2,000-byte datagram, then a 23-byte one. With --control the first
datagram has 1,000 bytes, so it is not fragmented.
"""

import struct
import sys
import time

from lib.datagrams import open_socket
from lib.harness import CLASS_PORTS, run_test, start_pair

LARGE_SIZE, PAIR_COUNT = 1000 if "--control" in sys.argv else 2000, 100


def check_order():
    with start_pair() as (_, sender, receiver):
        output, source = open_socket(receiver), open_socket(sender)
        output.bind(("0.0.0.0", CLASS_PORTS["command"]))
        source.connect((receiver.address, CLASS_PORTS["command"]))
        time.sleep(3)
        sequences = []
        for index in range(PAIR_COUNT):
            large, small = (
                struct.pack("!I", 2 * index + offset).ljust(size, b"x") for offset, size in enumerate((LARGE_SIZE, 23))
            )
            source.send(large)
            source.send(small)
            time.sleep(0.1)
            try:
                while True:
                    sequences.append(struct.unpack_from("!I", output.recv(4096))[0])
            except BlockingIOError:
                pass
        reordered_count = sum(second < first for first, second in zip(sequences, sequences[1:], strict=False))
        print(f"received {len(sequences)} of {2 * PAIR_COUNT}, reordered {reordered_count}, first: {sequences[:12]}")
        assert len(sequences) > PAIR_COUNT, "most datagrams were lost"
        return [f"{reordered_count} commands arrived after a later one of their flow"] * bool(reordered_count)


run_test(check_order)
