#!/usr/bin/env python3
"""When the carrier has stored nothing for 30 s, another post gets the messages for the role `post`.

The chain is post-1, engine-7, crew-1, crew-2, crew-3, post-2. The store of post-1 is full. engine-7 confirms messages
with a lifetime of 70 s, which must reach post-2. --control stops post-1 in place of leaving it full.
With --known, engine-7 has pinged post-2 before.
"""

import json
import sys
import time

from lib_lab_clients import IS_CONTROL, Network, require, run_command, run_test

LIFETIME_S = 70
MESSAGE_COUNT = 10


def test_distant_failover(stack):
    network = Network(stack)
    nodes = ["post-1", "engine-7", "crew-1", "crew-2", "crew-3", "post-2"]
    tables = {"post-1": "[bulk]\nmax_bytes = 1000000", "engine-7": f"[bulk]\nlifetime_s = {LIFETIME_S}"}
    for index, node in enumerate(nodes):
        hops = [hop for hop in (index - 1, index) if 0 <= hop < len(nodes) - 1]
        interfaces = {f"m{hop}": f"172.16.{hop}.{index + 1}/24" for hop in hops}
        network.add_node(node, interfaces, "post" if node.startswith("post") else "crew", tables=tables.get(node, ""))
    network.start_daemons(*nodes)
    time.sleep(8)
    if "--known" in sys.argv:
        network.run_cli("engine-7", "wait", "post-2")

    def get_counts(node):
        return {state: totals["count"] for state, totals in network.get_status(node)["bulk"]["usage"].items()}

    socket_path = network.get_directory("engine-7") / "kestrel.sock"
    for _ in range(MESSAGE_COUNT):
        options = ["-fsS", "--unix-socket", socket_path, "--data-binary", "@-"]
        run_command("curl", *options, "http://localhost/v1/outbox/post/logs", input="x" * 100_000)
    time.sleep(2)
    require(0 < get_counts("post-1")["inbox"] < MESSAGE_COUNT, f"post-1 has {get_counts('post-1')}")
    if IS_CONTROL:
        network.kill_daemon("post-1")
    deadline = time.monotonic() + LIFETIME_S + 2
    while get_counts("engine-7")["stored"] > 0 and time.monotonic() < deadline:
        time.sleep(1)
    counts = get_counts("engine-7")
    print("engine-7:", json.dumps(counts), "post-2:", json.dumps(get_counts("post-2")))
    return [f"{counts['expired']} of {MESSAGE_COUNT} confirmed messages expired"] if counts["expired"] else []


run_test(test_distant_failover)
