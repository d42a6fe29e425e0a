#!/usr/bin/env python3
"""Promise: 99.9% of commands arrive within 80 ms while a fast link is alive, also beside bulk.

Trigger: on a 20 Mbit/s mesh (12 ms, 8 ms of jitter) and 8 Mbit/s LTE (30 ms, 10 ms of jitter) at 10% loss, a node sends
50 Hz commands and 20 Hz `default` datagrams. It posts small bulk messages for 7 s after each start, and then its first
large ones. Only the commands from 4 s after a start count. With --control it posts only the small messages.
"""

import math
import os
import random
import time

from lib.datagrams import Flow
from lib.harness import Fleet, run_test
from lib_record import IS_CONTROL, post_message, record_commands

ROUND_COUNT = 10


def check_command_misses():
    with Fleet(["truck", "post"], media=("mesh", "lte")) as fleet:
        truck, post = fleet.nodes.values()
        fleet.add_peering(truck, post)
        fleet.set_link("mesh", truck, post, delay_ms=12, jitter_ms=8, loss=0.1, rate_kbit=20000)
        fleet.set_link("lte", truck, post, delay_ms=30, jitter_ms=10, loss=0.1, rate_kbit=8000)
        fleet.start_daemons()
        intervals = []
        with record_commands(truck, post, [Flow("default", truck, [post], 20, 1200)]) as commands:
            for _ in range(ROUND_COUNT):
                truck.kill_daemon()
                assert truck.start_daemon()
                start_time = time.monotonic()
                while time.monotonic() < start_time + 7:
                    post_message(truck, post, "logs", os.urandom(min(int(200 * random.paretovariate(0.55)), 15000)))
                    time.sleep(0.12)
                for _ in range(0 if IS_CONTROL else 3):
                    post_message(truck, post, "logs", os.urandom(1_000_000))
                time.sleep(2)
                intervals.append((start_time + 4, time.monotonic() - 0.2))
        rounds = [
            [age_ms is None or age_ms > 80 for send_time, age_ms in commands if start_time <= send_time <= end_time]
            for start_time, end_time in intervals
        ]
        missed_count, sent_count = sum(map(sum, rounds)), sum(map(len, rounds))
        print(f"{missed_count} of {sent_count} commands missed 80 ms; by round: {list(map(sum, rounds))}")
        return [f"{missed_count / sent_count:.2%} of the commands missed 80 ms"] * (
            missed_count > math.ceil(sent_count / 1000)
        )


run_test(check_command_misses)
