#!/usr/bin/env python3
"""With `fallback_ports`, the viewer's RTP stream must continue through a restart of the encoder.

The daemons stay connected. By default the encoder restarts within 2 s, before the first switch to the small stream.
With --reboot a switch has happened and the camera is silent for 30 s. With --control a switch has happened and the
restart takes 2 s.
"""

import struct
import sys
import time

from lib_lab_clients import IS_CONTROL, Camera, Lab, format_lte_scenario, require, run_test

RULE = '[[rule]]\nclass = "video"\nports = 5600\nfallback_ports = 5700'
IS_REBOOT = "--reboot" in sys.argv and not IS_CONTROL


def start_encoder(stack, lab, first_label, first_sequence):
    address = lab.get_address("post-1")
    return [
        Camera(stack, lab.open_socket("drone-1"), (address, 5600), 1500, first_label, sequence=first_sequence),
        Camera(stack, lab.open_socket("drone-1"), (address, 5700), 200, first_label + 1),
    ]


def test_encoder_restart(stack):
    lab = Lab(stack, format_lte_scenario(drone_count=1, viewer_count=1), tables={"drone-1": RULE})
    receiver = lab.open_receiver("post-1", 5600)
    time.sleep(2)
    cameras = start_encoder(stack, lab, first_label=0, first_sequence=20000)
    time.sleep(4)
    if IS_CONTROL or IS_REBOOT:
        for rate_kbit, duration_s in ((700, 6), (20000, 8)):
            lab.run_lab("set", "lte", f"rate_kbit={rate_kbit}", "--nodes", "drone-1")
            time.sleep(duration_s)
        require(cameras[1].list_received_indexes(receiver), "the small stream never replaced the main stream")
    for camera in cameras:
        camera.worker.stop_thread()
    time.sleep(30 if IS_REBOOT else 2)
    previous_count = len(receiver.records)
    start_encoder(stack, lab, first_label=2, first_sequence=100)
    time.sleep(6)
    require(previous_count > 0, "the viewer received nothing before the restart")
    if len(receiver.records) == previous_count:
        return ["the viewer received nothing after the restart"]
    payloads = receiver.list_payloads()[previous_count - 1 : previous_count + 1]
    (old_sequence, _, old_ssrc), (new_sequence, _, new_ssrc) = (struct.unpack("!HII", data[2:12]) for data in payloads)
    step = (new_sequence - old_sequence + 2**15) % 2**16 - 2**15
    description = f"the SSRC went from {old_ssrc:#x} to {new_ssrc:#x}, and the sequence number by {step:+}"
    print(description)
    return [description] if new_ssrc != old_ssrc or step <= 0 else []


run_test(test_encoder_restart)
