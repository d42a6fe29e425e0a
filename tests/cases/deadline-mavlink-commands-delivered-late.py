#!/usr/bin/env python3
"""Promise: beside a fast link, no command is delivered older than deadline_ms.

A rule puts UDP port 14555 in the command class. A ground station sends a command of its own MAVLink dialect (id 50001),
PARAM_SET and MISSION_CLEAR_ALL to it. Both links are lossless and fast. The receiving daemon is paused for 1.2 s.
--control sends COMMAND_LONG in place of each message.
"""

import struct
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, LTE, MESH, Lab, Recorder, build_mavlink_frame, build_pair_scenario, iterate_at_rate

MESSAGE_IDS = [76] * 3 if IS_CONTROL else [50001, 23, 45]
MAX_AGE_S = 0.1  # The deadline, and 20 ms for the receiving thread.


def check_ages():
    with Lab(build_pair_scenario(MESH, LTE)) as lab:
        drone, post = lab.get_pair(settle_s=0)
        post.reload_config(suffix='\n[[rule]]\nclass = "command"\nprotocol = "udp"\nports = "14555"\n')
        time.sleep(3)
        recorder, ground_station = Recorder(drone.open_socket(14555)), post.open_socket()
        for tick in iterate_at_rate(10, 6):
            if tick in (20, 32):
                lab.run_lab("pause" if tick == 20 else "resume", drone.name)
            for message_id in MESSAGE_IDS:
                frame = build_mavlink_frame(message_id, struct.pack("d", time.monotonic()), tick, 255, 190)
                ground_station.sendto(frame, (drone.address, 14555))
        time.sleep(1)
        ages_s = [arrival_time - struct.unpack("d", payload[10:18])[0] for arrival_time, payload in recorder.arrivals]
        late_count = sum(age_s > MAX_AGE_S for age_s in ages_s)
        print(
            f"{len(ages_s)} arrived, {late_count} late, the oldest after {max(ages_s) * 1000:.0f} ms; deadlines_ms "
            f"{post.get_status()['peers'][0]['deadlines_ms']}; command counters {drone.get_class_counters('command')}"
        )
        return [f"expected no command older than 80 ms, got {late_count}"] * (late_count > 0)


run_test(check_ages)
