#!/usr/bin/env python3
"""A member that has only a 64 kbit/s radio to the post must keep getting a group's TAK tracks.

A node on LTE reports 40 tracks each second, 1.5 times the radio's rate, so about half fit. With --control the post
sends them itself, so they are not forwarded.
"""

import re
import time

from lib_lab_clients import IS_CONTROL, Lab, format_cot_event, run_test, start_periodic

DESTINATION = ("239.2.3.1", 6969)
TRACK_COUNT, DURATION_S = 40, 20
SCENARIO = """
duration_s = 3
certificates = true
group = [
  { name = "engine", media = ["lte"] },
  { name = "post", media = ["lte", "radio"] },
  { name = "crew", media = ["radio"] },
]
medium = [
  { name = "lte", type = "access", wired = "post", rate_kbit = 20000, delay_ms = 25 },
  { name = "radio", type = "serial", hub = "post-1", rate_kbit = 64, delay_ms = 10 },
]
flow = [{ class = "position", from = ["engine", "crew"], to = "post", rate_hz = 1, payload_bytes = 100 }]
"""


def test_forwarded_tracks(stack):
    lab = Lab(stack, SCENARIO, {"*": {"groups": [DESTINATION[0]]}})
    receiver = lab.open_receiver("crew-1", DESTINATION[1], DESTINATION[0])
    udp_socket = lab.open_socket("post-1" if IS_CONTROL else "engine-1")
    time.sleep(10)

    def send_track(index):
        udp_socket.sendto(format_cot_event(f"track-{index % TRACK_COUNT}", "a-f-G", "x" * 100), DESTINATION)

    start_periodic(stack, 1 / TRACK_COUNT, send_track)
    time.sleep(5)
    start_count = len(receiver.records)
    time.sleep(DURATION_S)
    payloads = receiver.list_payloads()[start_count:]
    track_count = len({re.search(rb"track-\d+", payload)[0] for payload in payloads})
    description = f"crew-1 received {len(payloads)} of {TRACK_COUNT * DURATION_S} reports, for {track_count} tracks"
    print(f"{description}; its drops: {lab.get_drops('crew-1', 'position')}")
    return [description] if len(payloads) < 0.2 * TRACK_COUNT * DURATION_S else []


run_test(test_forwarded_tracks)
