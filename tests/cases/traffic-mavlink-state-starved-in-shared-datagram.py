#!/usr/bin/env python3
"""docs/classification.md, MAVLink: under overload, state is thinned "to no less than one a second for each sender,
message and instance", and "a datagram with several frames is kept if any would be".

An autopilot sends ATTITUDE and HIGHRES_IMU at 200 Hz over a lossless 64 kbit/s radio, in one datagram for each cycle.
Every 1.5 s that datagram also has GLOBAL_POSITION_INT and BATTERY_STATUS. At least 80% of those must arrive. With
--control they have datagrams of their own. Positions have a deadline of 1.5 s, so that only thinning drops packets.
"""

import struct
import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, RADIO, Lab, Recorder, build_mavlink_frame, build_pair_scenario, iterate_at_rate

HEARTBEAT, ATTITUDE, GLOBAL_POSITION_INT, HIGHRES_IMU, BATTERY_STATUS = 0, 30, 33, 105, 147
PAYLOAD_SIZES = {HEARTBEAT: 9, ATTITUDE: 28, GLOBAL_POSITION_INT: 28, HIGHRES_IMU: 62, BATTERY_STATUS: 36}
RATE_HZ, DURATION_S, SLOW_PERIOD = 200, 45, 300


def list_message_ids(datagram):
    while datagram:
        yield int.from_bytes(datagram[7:10], "little")
        datagram = datagram[12 + datagram[1] :]


def check_slow_state():
    with Lab(build_pair_scenario(RADIO)) as lab:
        drone, post = lab.get_pair(settle_s=5)
        for node in (drone, post):
            node.reload_config(suffix="\n[class.position]\ndeadline_ms = 1500\n")
        time.sleep(1)
        recorder, autopilot = Recorder(post.open_socket(14550)), drone.open_socket()
        sequence = 0
        for tick in iterate_at_rate(RATE_HZ, DURATION_S):
            datagrams = [[HEARTBEAT]] * (tick % RATE_HZ == 0) + [[ATTITUDE, HIGHRES_IMU]]
            if tick % SLOW_PERIOD == 7 and IS_CONTROL:
                datagrams += [[GLOBAL_POSITION_INT], [BATTERY_STATUS]]
            elif tick % SLOW_PERIOD == 7:
                datagrams[-1] += [GLOBAL_POSITION_INT, BATTERY_STATUS]
            for message_ids in datagrams:
                datagram = b""
                for message_id in message_ids:
                    payload = struct.pack("<I", tick).ljust(PAYLOAD_SIZES[message_id], b"\1")
                    datagram += build_mavlink_frame(message_id, payload, sequence := sequence + 1)
                autopilot.sendto(datagram, (post.address, 14550))
        time.sleep(2)
        print(f"sender's counters: {drone.get_class_counters('position')}")
        times = [when for when, payload in recorder.arrivals if GLOBAL_POSITION_INT in list_message_ids(payload)]
        assert len(recorder.arrivals) > DURATION_S, "no telemetry arrived"
        sent_count = RATE_HZ * DURATION_S // SLOW_PERIOD
        max_gap_s = max((second - first for first, second in zip(times, times[1:], strict=False)), default=DURATION_S)
        summary = f"{len(times)} of {sent_count} GLOBAL_POSITION_INT arrived; the longest gap was {max_gap_s:.1f} s"
        print(summary)
        return [summary] * (len(times) < 0.8 * sent_count)


run_test(check_slow_state)
