#!/usr/bin/env python3
"""Promise: a reload changes classes.

Fault: a reload changes [class.bulk] policy from "duplicate" to "best", and the log says "reloaded". Bulk keeps the old
policy until either daemon restarts, so it still crosses both links. --control restarts the sender instead.
"""

import os
import time

from lib_operator import IS_CONTROL, create_pair, get_sent_bytes, require, run_case, start_hosts

PAYLOAD_BYTES = 4 << 20


def measure_overhead(sender):
    """Returns the bytes on both links over the payload bytes, for a light load."""

    def get_total_bytes():
        return get_sent_bytes(sender, "mesh") + get_sent_bytes(sender, "lte")

    initial_bytes = get_total_bytes()
    for _ in range(256):
        sender.post_message("post-1", "logs", os.urandom(PAYLOAD_BYTES // 256))
        time.sleep(0.02)
    require(sender.run_cli("wait", "--bulk", "--timeout", "40").returncode == 0, "the messages were not delivered")
    return round((get_total_bytes() - initial_bytes) / PAYLOAD_BYTES, 2)


def run_scenario():
    post, engine = create_pair(["mesh", "lte"])
    engine.config["class.bulk"] = {"policy": "duplicate"}
    start_hosts(post, engine)
    time.sleep(2)
    old_ratio = measure_overhead(engine)
    require(old_ratio > 1.7, f"the policy duplicate sent only {old_ratio} times the payload")
    engine.config["class.bulk"]["policy"] = "best"
    if IS_CONTROL:
        engine.restart_daemon()
    elif not engine.reload_daemon():
        print("the reload was refused")
        return []
    time.sleep(30)
    new_ratio = measure_overhead(engine)
    print(f"link bytes over payload bytes: before={old_ratio} after={new_ratio}")
    return [f"bulk still sends {new_ratio} times its payload"] if new_ratio > 1.5 else []


run_case(run_scenario)
