#!/usr/bin/env python3
"""A pilot with an idle 20 Mbit/s link to the drone must get its group video although the pilot's LTE is weak.

The pilot's LTE carries 500 kbit/s, and the stream has 2.5 Mbit/s. With --control the post is no member of the group.
"""

import time

from lib_lab_clients import IS_CONTROL, Camera, Lab, measure_streams, run_test

GROUP = "239.5.0.1"
SCENARIO = """
duration_s = 3
certificates = true
group = [
  { name = "drone", media = ["lte", "datalink"] },
  { name = "pilot", media = ["lte", "datalink"] },
  { name = "post", media = ["lte"] },
]
medium = [
  { name = "lte", type = "access", wired = "post", rate_kbit = 20000, delay_ms = 25 },
  { name = "datalink", type = "shared", broadcast = true, rate_kbit = 20000, delay_ms = 3 },
]
flow = [{ class = "position", from = ["drone", "pilot"], to = "post", rate_hz = 1, payload_bytes = 100 }]
"""


def test_weak_hub_link(stack):
    lab = Lab(stack, SCENARIO, {"*": {"groups": [GROUP]}, "post-1": {"groups": ["239.5.0.9" if IS_CONTROL else GROUP]}})
    lab.run_lab("set", "lte", "rate_kbit=500", "--nodes", "pilot-1")
    lab.run_cli("pilot-1", "wait", "drone-1", "post-1", "--timeout", 15)
    receiver = lab.open_receiver("pilot-1", 5600, GROUP)
    time.sleep(4)
    camera = Camera(stack, lab.open_socket("drone-1"), (GROUP, 5600), rate_kbit=2500)
    time.sleep(15)
    ((received_count, sent_count),) = measure_streams([(camera, receiver)], 20)
    description = f"pilot-1 received {received_count} of {sent_count} packets"
    print(description)
    for peer in lab.get_status("pilot-1")["peers"]:
        paths = {path["link"]: path["state"] for path in peer["paths"]}
        print(f"from {peer['name']}: {peer['classes']['video']['delivered_packets']} packets; paths: {paths}")
    return [description] if received_count < 0.85 * sent_count else []


run_test(test_weak_hub_link)
