#!/usr/bin/env python3
"""With `fallback_ports`, the viewer's RTP stream must continue when the encoder and its daemon restart together.

With --control only the encoder restarts.
"""

import time

from lib_lab_clients import IS_CONTROL, Camera, Lab, format_lte_scenario, require, run_test

RULE = '[[rule]]\nclass = "video"\nports = 5600\nfallback_ports = 5700'


def test_reboot(stack):
    lab = Lab(stack, format_lte_scenario(drone_count=1, viewer_count=1), tables={"drone-1": RULE})
    receiver = lab.open_receiver("post-1", 5600)
    address = lab.get_address("post-1")
    ssrcs = []
    for label in (0, 2):
        time.sleep(2)
        previous_count = len(receiver.records)
        cameras = [
            Camera(stack, lab.open_socket("drone-1"), (address, port), rate_kbit, label + index)
            for index, (port, rate_kbit) in enumerate(((5600, 1500), (5700, 200)))
        ]
        time.sleep(4)
        for camera in cameras:
            camera.worker.stop_thread()
        require(len(receiver.records) > previous_count, "the viewer received nothing")
        ssrcs.append(receiver.list_payloads()[-1][8:12].hex())
        if label == 0 and not IS_CONTROL:
            lab.run_lab("kill", "drone-1")
            lab.start_daemons("drone-1")
    return [f"the SSRC went from {ssrcs[0]} to {ssrcs[1]}"] if ssrcs[0] != ssrcs[1] else []


run_test(test_reboot)
