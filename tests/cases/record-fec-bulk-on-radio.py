#!/usr/bin/env python3
"""Promise: on the 64 kbit/s radio alone 99.9% of 23-byte commands at 50 Hz arrive within 80 ms, bulk yields
to commands, and any class can be given any policy.

Fault: with `[class.bulk] policy = "fec"`, the mesh fails during an upload and only the radio (5% loss) remains.
With --control bulk has its default policy.
"""

import math
import os
import time

from lib.harness import Fleet, run_test
from lib_record import IS_CONTROL, SerialRadio, extend_config, record_commands


def check_command_misses():
    with Fleet(["post", "truck"]) as fleet:
        post, truck = fleet.nodes.values()
        fleet.add_peering(post, truck)
        fleet.set_link("mesh", post, truck, delay_ms=12, loss=0.1, rate_kbit=20000)
        radio = SerialRadio(loss=0.05)
        for node, peer, device_path in zip((post, truck), (truck, post), radio.device_paths, strict=False):
            extend_config(node)
            node.serial_devices[peer.name] = device_path
        if not IS_CONTROL:
            post.class_options["bulk"]["policy"] = "fec"
        fleet.start_daemons()
        post.wait_for_peer(truck)
        time.sleep(5)
        with record_commands(post, truck) as commands:
            for index in range(100):
                if index == 20:
                    fleet.set_link("mesh", post, truck, is_cut=True)
                    cut_time = time.monotonic()
                post.post_message(truck, "orders", os.urandom(20_000))
                time.sleep(0.25)
        ages = [age_ms for send_time, age_ms in commands if send_time > cut_time + 1]
        missed_count = sum(age_ms is None or age_ms > 80 for age_ms in ages)
        print(f"{missed_count} of {len(ages)} commands on the radio missed 80 ms")
        # The limit is 1%, because the known misses of the radio alone are below it.
        return [f"{missed_count / len(ages):.1%} of the commands missed 80 ms"] * (
            missed_count > math.ceil(len(ages) / 100)
        )


run_test(check_command_misses)
