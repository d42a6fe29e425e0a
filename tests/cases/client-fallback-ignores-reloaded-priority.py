#!/usr/bin/env python3
"""After a reload raises a rule's `priority`, its running stream must go before a competing one.

The uplink carries one of two 1.5 Mbit/s streams. With --control the rule has no `fallback_ports`.
"""

import time

from lib_lab_clients import IS_CONTROL, Camera, Lab, format_lte_scenario, measure_streams, run_test

OTHER_RULE = '[[rule]]\nclass = "video"\nports = 5602\npriority = 1\n\n'
RULE = '[[rule]]\nclass = "video"\nports = 5600\n' + ("" if IS_CONTROL else "fallback_ports = 5700\n")


def test_priority_reload(stack):
    lab = Lab(stack, format_lte_scenario(drone_count=1, viewer_count=1), tables={"drone-1": OTHER_RULE + RULE})
    lab.run_lab("set", "lte", "rate_kbit=2800", "--nodes", "drone-1")
    time.sleep(2)
    address = lab.get_address("post-1")
    streams = []
    for port in (5600, 5602):
        receiver = lab.open_receiver("post-1", port)
        streams.append((Camera(stack, lab.open_socket("drone-1"), (address, port), rate_kbit=1500), receiver))
    Camera(stack, lab.open_socket("drone-1"), (address, 5700), rate_kbit=100, label=1)
    time.sleep(5)
    print("before the reload, (received, sent) on ports 5600 and 5602:", measure_streams(streams, 5))
    lab.add_tables("drone-1", "priority = 3")
    lab.reload_daemon("drone-1")
    time.sleep(10)
    counts = measure_streams(streams, 15)
    print("after the reload:", counts)
    violations = []
    for peer in lab.get_status("drone-1")["peers"]:
        for stream in peer["streams"]:
            if stream["flow"].endswith(":5600") and stream["priority"] != 3:
                violations.append(f"the status shows priority {stream['priority']} 25 s after the reload")
    if counts[0][0] <= counts[1][0]:
        violations.append(f"the stream of priority 3 delivered {counts[0][0]} packets, and that of 1 {counts[1][0]}")
    return violations


run_test(test_priority_reload)
