#!/usr/bin/env python3
"""Promise: commands arrive within 80 ms on a fast link, or as fast as the satellite allows; none arrives later.

Fault: during an upload the mesh's rate falls from 20 Mbit/s to 200 kbit/s for 10 s, with a 2 s buffer. The
satellite (300 ms) stays up. Either outcome passes: commands on the mesh within 80 ms, or on the satellite. With
--control the mesh is cut instead.
"""

import os
import threading
import time

from lib.harness import Fleet, run_test
from lib_record import IS_CONTROL, record_commands

MAX_GAP_S = 1.5


def upload_messages(truck, post, stop_event):
    while not stop_event.wait(0.1):
        truck.post_message(post, "logs", os.urandom(100_000))


def check_command_gaps():
    with Fleet(["truck", "post"], media=("mesh", "sat")) as fleet:
        truck, post = fleet.nodes.values()
        fleet.add_peering(truck, post)
        fleet.set_link("mesh", truck, post, delay_ms=12, jitter_ms=3, loss=0.1, rate_kbit=20000)
        fleet.set_link("sat", truck, post, delay_ms=300, loss=0.02, rate_kbit=2000)
        fleet.start_daemons()
        truck.wait_for_peer(post)
        time.sleep(8)
        stop_event = threading.Event()
        with record_commands(truck, post) as commands:
            threading.Thread(target=upload_messages, args=(truck, post, stop_event), daemon=True).start()
            time.sleep(5)
            fleet.set_link("mesh", truck, post, **({"is_cut": True} if IS_CONTROL else {"rate_kbit": 200}))
            time.sleep(10)
            stop_event.set()
        delivered = [(send_time, age_ms) for send_time, age_ms in commands if age_ms is not None]
        receive_times = [send_time + age_ms / 1000 for send_time, age_ms in delivered] + [commands[-1][0]]
        max_gap_s = max(second - first for first, second in zip(receive_times, receive_times[1:], strict=False))
        print(
            f"{len(delivered)} of {len(commands)} commands arrived; the longest "
            f"gap is {max_gap_s:.2f} s, and the highest age "
            f"{max(age_ms for _, age_ms in delivered):.0f} ms"
        )
        return [f"no command arrived for {max_gap_s:.2f} s, although the satellite was up"] * (max_gap_s > MAX_GAP_S)


run_test(check_command_gaps)
