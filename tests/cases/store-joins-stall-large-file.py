#!/usr/bin/env python3
"""A file of any size reaches the inbox, and vehicles join without affecting other nodes.

A sparse file is sent to the post. After 6 GiB, a further vehicle joins every 2 s for 20 s. The transfer must keep a
quarter of its earlier rate. --control starts the vehicles before the transfer.
"""

import json
import threading
import time

from lib_certified_store import IS_CONTROL, run_case, run_command, wait_until
from lib_operator import require

START_BYTES, JOIN_COUNT, JOIN_INTERVAL_S, MIN_RATE_RATIO = 6 << 30, 10, 2, 0.25


def run_scenario(fleet):
    engine, post = fleet.add_node("engine-7"), fleet.add_node("post-1", "post")
    joining_nodes = [fleet.add_node(f"crew-{index}") for index in range(JOIN_COUNT)]
    for node in (post, engine, *(joining_nodes if IS_CONTROL else ())):
        node.start_daemon()
        if node is not post:
            node.wait_for_peers(post)
    source_path = fleet.directory / "disk.img"
    run_command("truncate", "--size", "200G", source_path)
    process, done_bytes = engine.start_cli("--json", "send", "--to", post.name, source_path), [0]

    def read_progress():
        for line in process.stdout:
            done_bytes.append(json.loads(line).get("done_bytes", done_bytes[-1]))

    threading.Thread(target=read_progress, daemon=True).start()
    start_time = time.monotonic()
    require(wait_until(lambda: done_bytes[-1] >= START_BYTES, 70), f"only {done_bytes[-1]} bytes were sent in 70 s")
    join_time, join_bytes = time.monotonic(), done_bytes[-1]
    for node in joining_nodes:
        if not IS_CONTROL:
            node.start_daemon()
        time.sleep(JOIN_INTERVAL_S)
    earlier_rate = join_bytes / (join_time - start_time)
    later_rate = (done_bytes[-1] - join_bytes) / (time.monotonic() - join_time)
    result = f"the rate went from {earlier_rate / 1e6:.1f} MB/s to {later_rate / 1e6:.1f} MB/s"
    print(result)
    return [result] if later_rate < MIN_RATE_RATIO * earlier_rate else []


run_case(run_scenario)
