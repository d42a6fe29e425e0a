#!/usr/bin/env python3
"""Promise: while a fast link is alive, 99.9% of commands arrive within 80 ms.

Fault: one 5 Mbit/s LTE link with 30% loss carries only 50 Hz commands. Its delay goes from 30 to 38 ms to 40 to 55 ms,
which is still fast. A tenth to a third of the commands are then lost for tens of seconds. With --control the link has
the second delay from the start, and loses about 0.2%. The environment may override LOSS.
"""

import os
import time

from lib.harness import Fleet, run_test
from lib_record import IS_CONTROL, record_commands

LOSS, MAX_MISS_RATIO = float(os.environ.get("LOSS", 0.3)), 0.02
INITIAL_DELAY, LATER_DELAY = {"delay_ms": 30, "jitter_ms": 8}, {"delay_ms": 40, "jitter_ms": 15}


def check_commands():
    with Fleet(["post", "drone"], media=["lte"]) as fleet:
        post, drone = fleet.nodes.values()
        fleet.add_peering(post, drone)
        fleet.set_link("lte", post, drone, loss=LOSS, rate_kbit=5000, **(LATER_DELAY if IS_CONTROL else INITIAL_DELAY))
        fleet.start_daemons()
        post.wait_for_peer(drone)
        time.sleep(3)
        with record_commands(post, drone) as results:
            time.sleep(12)
            fleet.set_link("lte", post, drone, **LATER_DELAY)
            start_time = time.monotonic() + 3
            time.sleep(23)
    ages = [age_ms for send_time, age_ms in results if send_time > start_time]
    miss_count = sum(age_ms is None or age_ms > 80 for age_ms in ages)
    summary = f"{miss_count} of {len(ages)} commands missed 80 ms, from 3 s after the change"
    print(summary, f"(highest age {max(age_ms or 0 for age_ms in ages):.0f} ms)")
    return [summary] * (miss_count > MAX_MISS_RATIO * len(ages))


run_test(check_commands)
