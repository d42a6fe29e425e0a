#!/usr/bin/env python3
"""Promise: fresh traffic is never taken for duplicates, and a flow's packets arrive unchanged.

A spare computer with the drone's key and configuration replaces it for 2 s, while the original runs on without a link.
Then the spare is switched off and the original is reconnected. The two never reach the post at once. The post restarts
its packet numbers and flow ids, and the original keeps its state. So it first rejects every frame as a replay, and then
delivers the commands of one flow to the UDP port of another. The control does not start the spare.
"""

import time

from lib.harness import run_test
from lib_realtime import IS_CONTROL, MESH, Flow, Network, stop_flows


def check_delivery():
    with Network({"mesh": MESH}, ("post", "drone", "spare"), host_indexes=(1, 2, 2)) as network:
        post, drone, spare = network.nodes
        spare.private_key, spare.peers = drone.private_key, [post]
        network.start_daemons()
        finished_flow = Flow("command", post, drone)
        time.sleep(0.2)
        flows = [Flow("command", post, drone), Flow("command", drone, post)]
        time.sleep(1.5)
        network.set_link("mesh", is_cut=True)
        finished_flow.stop_sending()
        if not IS_CONTROL:
            network.set_link("mesh", (post, spare), **MESH)
            spare.start_daemon()
        time.sleep(2)
        spare.kill_daemon()
        network.set_link("mesh", is_cut=False)
        return_time = time.time()
        time.sleep(35)
        stop_flows([finished_flow, *flows])
        print("frames rejected by the drone:", drone.get_status()["rejected_frames"])
    assert finished_flow.receptions, "no delivery before the swap"
    violations = []
    for flow in flows:
        summary = flow.summarize_interval(return_time)
        print(flow.name, summary)
        if summary["max_gap_s"] > 3:
            violations.append(f"{flow.name}: no command for {summary['max_gap_s']} s on a working link")
    if finished_flow.foreign_payloads:
        violations.append(
            f"{len(finished_flow.foreign_payloads)} commands for port {flows[0].port} "
            f"were delivered to port {finished_flow.port}"
        )
    return violations


run_test(check_delivery)
