#!/usr/bin/env python3
"""Several light command flows on the radio at 30% loss: one flow gets nothing. --control sends the same total in one
flow.
"""

import os
import sys
import tempfile
import time

from lib.datagrams import DatagramRecorder, Flow, load_datagrams, summarize_flow
from lib.harness import Fleet, run_test
from lib_record import SerialRadio, extend_config

RATES_HZ = [float(rate) for rate in os.environ.get("RATES_HZ", "1 5 0.2 5 0.2 10 5").split()]


def check_delivery():
    with Fleet(["post", "truck"]) as fleet, tempfile.TemporaryDirectory() as output:
        post, truck = fleet.nodes.values()
        fleet.add_peering(post, truck)
        if os.environ.get("MESH") == "1":
            fleet.set_link("mesh", post, truck, delay_ms=200)
        radio = SerialRadio(loss=float(os.environ.get("LOSS", 0.3)))
        for node, peer, device in zip((post, truck), (truck, post), radio.device_paths, strict=False):
            extend_config(node)
            node.serial_devices[peer.name] = device
        fleet.start_daemons()
        post.wait_for_peer(truck)
        time.sleep(3)
        flows = [
            Flow("command", post, [truck], rate) for rate in ([sum(RATES_HZ)] if "--control" in sys.argv else RATES_HZ)
        ]
        with DatagramRecorder(flows, output):
            time.sleep(30)
        record = load_datagrams(output)
    summaries = [summarize_flow(index, *record) for index in range(len(flows))]
    print("delivered:", [f"{summary['delivered_count']}/{summary['sent_count']}" for summary in summaries])
    return [
        f"flow {index} lost over 10% of its commands"
        for index, summary in enumerate(summaries)
        if summary["sent_count"] > 50 and summary["delivered_count"] < 0.9 * summary["sent_count"]
    ]


run_test(check_delivery)
