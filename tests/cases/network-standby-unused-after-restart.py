#!/usr/bin/env python3
"""Commands stop for about a second if the post fails just after a connection, although the standby is healthy.

Promise: no gap over 500 ms while a fast link is alive.
Fault: post-1 restarts, and is killed 0.3 s later. --control kills it 3 s after the restart.
"""

import select
import signal
import time

from lib.load import build_command, start_daemons
from lib_filter import create_trio
from lib_guards import IS_CONTROL, run_case


def check_case():
    posts, drone, tablet = create_trio()
    for post in posts:
        post.run_command("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
    start_daemons(*posts, drone)
    time.sleep(2)
    receiver, sender, sequences = tablet.create_socket(), drone.create_socket(), []
    receiver.bind(("", 14550))
    for sequence in range(350):
        if sequence == 50:
            posts[0].stop_daemon()
            posts[0].start_daemon()
        if sequence == (200 if IS_CONTROL else 65):
            posts[0].stop_daemon(signal.SIGKILL)
        sender.sendto(build_command(sequence, time.time_ns()), ("192.168.7.100", 14550))
        time.sleep(0.02)
        while select.select([receiver], [], [], 0)[0]:
            sequences.append(int.from_bytes(receiver.recv(100)[10:13], "little"))
    assert sequences
    max_gap_ms = 20 * max(second - first for first, second in zip(sequences, sequences[1:] + [350], strict=False))
    print(f"max_gap_ms={max_gap_ms}")
    return [f"expected a gap of at most 500 ms, got {max_gap_ms}"] * (max_gap_ms > 500)


run_case(check_case)
