#!/usr/bin/env python3
"""`kestrel wait --timeout 2` fails after about 2 s.

A certified post waits for five vehicles that it has never met. --control names peers that it has met and lost.
"""

import signal
import time

from lib_certified_store import IS_CONTROL, require, run_case

TIMEOUT_S = 2


def run_scenario(fleet):
    post = fleet.add_node("post-1", "post")
    vehicles = [fleet.add_node(f"engine-{index}") for index in range(5)]
    post.start_daemon()
    if IS_CONTROL:
        for vehicle in vehicles:
            vehicle.start_daemon()
        post.wait_for_peers(*vehicles)
        for vehicle in vehicles:
            vehicle.stop_daemon(signal.SIGKILL)
    time.sleep(10)
    start_time = time.monotonic()
    result = post.run_cli("wait", "--timeout", TIMEOUT_S, *(vehicle.name for vehicle in vehicles))
    duration_s = time.monotonic() - start_time
    require(result.returncode == 1, f"kestrel wait exited with {result.returncode}")
    return [f"the command took {duration_s:.1f} s: {result.stderr.strip()}"] if duration_s > TIMEOUT_S + 4 else []


run_case(run_scenario)
