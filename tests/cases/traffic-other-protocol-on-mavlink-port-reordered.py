#!/usr/bin/env python3
"""Promise (docs/classification.md): a flow's packets arrive in order.

Fault: 20% loss on the mesh. Ten flows of text records go to port 14550. The first 1,120 bytes of each are `position`,
and the rest is `default`, which overtakes their resends. With --control they go to port 14560.
"""

import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, MESH, Lab, Recorder, build_pair_scenario, iterate_at_rate

PORT, FLOW_COUNT = 14560 if IS_CONTROL else 14550, 10


def check_order():
    with Lab(build_pair_scenario(MESH.replace(" }", ", loss = 0.2 }"))) as lab:
        drone, post = lab.get_pair()
        recorder, sensors = Recorder(post.open_socket(PORT)), [drone.open_socket() for _ in range(FLOW_COUNT)]
        for flow_index, sensor in enumerate(sensors):
            for index in iterate_at_rate(100, 0.6):
                sensor.sendto(b"%d,%04d," % (flow_index, index) + b"x" * 55, (post.address, PORT))
        time.sleep(3)
        payloads = recorder.take_payloads()
        flows = [[payload for payload in payloads if payload.startswith(b"%d," % index)] for index in range(FLOW_COUNT)]
        reordered_count = sum(flow != sorted(flow) for flow in flows)
        return [f"expected no reordered flow, got {reordered_count} of {FLOW_COUNT}"] * (reordered_count > 0)


run_test(check_order)
