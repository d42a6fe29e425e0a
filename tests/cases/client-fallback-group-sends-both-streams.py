#!/usr/bin/env python3
"""If a camera's two streams are not unicast, only the main stream must be sent, and the status must say why.

With --control the streams are unicast, so there is no problem to report.
"""

import time

from lib_lab_clients import IS_CONTROL, Camera, Lab, format_lte_scenario, measure_streams, require, run_test

GROUP = None if IS_CONTROL else "239.5.0.1"
RULE = '[[rule]]\nclass = "video"\nports = 5600\nfallback_ports = 5700'


def test_group_fallback(stack):
    lab = Lab(stack, format_lte_scenario(drone_count=1, viewer_count=1), {"*": {"groups": ["239.5.0.1"]}}, {"*": RULE})
    time.sleep(3)
    streams = []
    for port, rate_kbit in ((5600, 1000), (5700, 200)):
        receiver = lab.open_receiver("post-1", port, GROUP)
        destination = GROUP or lab.get_address("post-1"), port
        streams.append((Camera(stack, lab.open_socket("drone-1"), destination, rate_kbit), receiver))
    time.sleep(5)
    main_counts, small_counts = measure_streams(streams, 5)
    require(main_counts[0] > 0.8 * main_counts[1], f"the main stream delivered (received, sent) = {main_counts}")
    problems = [stream["fallback_problem"] for peer in lab.get_status("drone-1")["peers"] for stream in peer["streams"]]
    print(f"(received, sent) on port 5700: {small_counts}; fallback_problem: {problems}")
    violations = [f"port 5700 received {small_counts[0]} packets"] if small_counts[0] > 0 else []
    if GROUP and not any(problems):
        violations.append("the status names no fallback_problem")
    return violations


run_test(test_group_fallback)
