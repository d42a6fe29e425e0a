#!/usr/bin/env python3
"""A viewer that gets the small stream of a paused main stream must keep it when its daemon restarts.

With --control the daemon does not restart.
"""

import time

from lib_lab_clients import IS_CONTROL, Camera, Lab, format_lte_scenario, measure_streams, require, run_test

RULE = '[[rule]]\nclass = "video"\nports = 5600\nfallback_ports = 5700'


def test_viewer_restart(stack):
    lab = Lab(stack, format_lte_scenario(drone_count=1, viewer_count=1), tables={"drone-1": RULE})
    receivers = [lab.open_receiver("post-1", port) for port in (5600, 5700)]
    time.sleep(2)
    address = lab.get_address("post-1")
    main_camera = Camera(stack, lab.open_socket("drone-1"), (address, 5600), rate_kbit=1500, label=0)
    small_camera = Camera(stack, lab.open_socket("drone-1"), (address, 5700), rate_kbit=200, label=1)
    streams = [(small_camera, receiver) for receiver in receivers]
    time.sleep(4)
    main_camera.worker.stop_thread()
    time.sleep(3)
    received_count, sent_count = measure_streams(streams, 3)[0]
    require(received_count > 0.9 * sent_count, "the small stream did not replace the paused main stream")
    if not IS_CONTROL:
        lab.run_lab("kill", "post-1")
        lab.start_daemons("post-1")
    time.sleep(8)
    (main_port_count, sent_count), (own_port_count, _) = measure_streams(streams, 10)
    description = f"of {sent_count} packets, port 5600 received {main_port_count} and port 5700 {own_port_count}"
    print(description)
    return [description] if main_port_count < 0.9 * sent_count or own_port_count > 0 else []


run_test(test_viewer_restart)
