#!/usr/bin/env python3
"""Two posts with `lan` on one Ethernet deliver a voice flow out of order.

Promise: docs/field-network.md: a group packet is delivered once and in order.
Fault: post-1 is killed and restarted, twice. --control leaves it running.
"""

import select
import signal
import socket
import struct
import time

from lib.load import start_daemons
from lib_filter import create_trio
from lib_guards import IS_CONTROL, run_case


def check_case():
    groups = 'groups = ["239.192.41.1"]'
    posts, drone, tablet = create_trio(groups + '\nlan = "eth0"', groups)
    start_daemons(*posts, drone)
    time.sleep(2)
    receiver, sender, sequences = tablet.create_socket(), drone.create_socket(), []
    receiver.bind(("", 38801))
    receiver.setsockopt(
        socket.IPPROTO_IP,
        socket.IP_ADD_MEMBERSHIP,
        socket.inet_aton("239.192.41.1") + socket.inet_aton("192.168.7.100"),
    )
    for sequence in range(700):
        if not IS_CONTROL and sequence in (50, 400):
            posts[0].stop_daemon(signal.SIGKILL)
        if not IS_CONTROL and sequence in (300, 430):
            posts[0].start_daemon()
        sender.sendto(struct.pack("!I", sequence) + bytes(60), ("239.192.41.1", 38801))
        time.sleep(0.02)
        while select.select([receiver], [], [], 0)[0]:
            sequences.append(struct.unpack("!I", receiver.recv(100)[:4])[0])
    assert len(set(sequences)) > 600, len(sequences)
    unique = list(dict.fromkeys(sequences))
    inversions = [(first, second) for first, second in zip(unique, unique[1:], strict=False) if second < first]
    print(f"unique_count={len(unique)} duplicate_count={len(sequences) - len(unique)} inversions={inversions}")
    return [f"{len(inversions)} packets arrived after a later one"] * bool(inversions)


run_case(check_case)
