#!/usr/bin/env python3
"""The sender of unicast RTP video with RTCP gets a picture loss indication when a keyframe would end a gap.

The camera sends one keyframe at its start, and a sender report each second. The viewer's daemon is killed for 2 s, so
reference frames are lost. --sender restarts the camera's daemon instead. --control cuts the link for 2 s instead.
"""

import struct
import sys
import time

from lib_lab_clients import IS_CONTROL, Camera, Network, require, run_test, start_periodic

PAYLOAD_FEEDBACK_TYPE = 206


class SingleKeyframeCamera(Camera):
    def send_frame(self, frame_index):
        if frame_index == 0:
            return super().send_frame(0)
        for flags in (0x81, 0x41):
            self.send_packet(frame_index, bytes([0x7C, flags, 0x9A]).ljust(1000, b"\x55"), flags == 0x41)


def test_keyframe_request(stack):
    network = Network(stack)
    network.add_node("drone-1", {"m": "172.16.1.1/24"}, role="drone")
    network.add_node("post-1", {"m": "172.16.1.2/24"}, role="post")
    network.start_daemons(*network.nodes)
    network.run_cli("drone-1", "wait", "post-1")
    address = network.get_address("post-1")
    viewer, feedback = network.open_receiver("post-1", 5600), network.open_receiver("drone-1", 15601)
    camera = SingleKeyframeCamera(stack, network.open_socket("drone-1"), (address, 5600))
    report = struct.pack("!BBHI20x", 0x80, 200, 6, camera.ssrc)
    start_periodic(stack, 1, lambda _: feedback.socket.sendto(report, (address, 5601)))
    time.sleep(4)
    start_time = time.monotonic()
    if IS_CONTROL:
        network.run_ip("switch", "link set post-1m nomaster")
        time.sleep(2)
        network.run_ip("switch", "link set post-1m master m")
    else:
        node = "drone-1" if "--sender" in sys.argv else "post-1"
        network.kill_daemon(node)
        time.sleep(2)
        network.start_daemons(node)
    time.sleep(8)
    received_count, sent_count = camera.measure_delivery(viewer, start_time, time.monotonic() - 0.5)
    require(received_count < sent_count, "the stream had no gap")
    if any(when > start_time and payload[-11] == PAYLOAD_FEEDBACK_TYPE for when, payload, _ in feedback.records):
        return []
    return [f"no keyframe request in 8 s after {sent_count - received_count} of {sent_count} packets were lost"]


run_test(test_keyframe_request)
