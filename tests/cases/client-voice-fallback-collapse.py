#!/usr/bin/env python3
"""Promise: after a short fade the bond recovers, and loss from full queues adds no redundancy.

Fault: fades at a talker make all members ask for unicast copies at once. The copies fill the mesh, and the members
do not return to broadcast while the speech lasts. On a 2 Mbit/s mesh that two channels to 21 members load to about
20%, five 200 ms fades in 3 s leave no command on time 20 to 35 s later, although the mesh has been lossless since.
--control has no fades.
"""

import struct
import threading
import time

from lib.harness import run_test
from lib_clients import (
    BROADCAST_MESH,
    IS_CONTROL,
    VOICE_GROUP,
    VOICE_PORT,
    Lab,
    Recorder,
    build_mavlink_frame,
    iterate_at_rate,
)

TRUCK_COUNT, CHANNEL_COUNT, FADE_TIME_S, DURATION_S, MEASURED_S = 20, 2, 8, 46, 15
SCENARIO = f"""duration_s = 600
group = [{{ name = "drone", media = ["mesh"] }}, {{ name = "post", media = ["mesh"] }},
         {{ name = "truck", count = {TRUCK_COUNT}, media = ["mesh"] }}]
medium = [{BROADCAST_MESH.replace("50000", "2000")}]
peering = [{{ nodes = ["drone", "truck"], peers = "post" }}]
"""


def apply_fades(lab):
    for _ in range(5):
        for action, duration_s in (("cut", 0.2), ("restore", 0.3)):
            lab.run_lab(action, "mesh", "--nodes", "post-1")
            time.sleep(duration_s)


def check_recovery():
    with Lab(SCENARIO) as lab:
        for index in range(1, TRUCK_COUNT + 1):
            lab.get_node(f"truck-{index}").reload_config(groups=[VOICE_GROUP])
        drone, post = lab.get_pair(6, groups=[VOICE_GROUP])
        voice, commands = Recorder(drone.open_socket(VOICE_PORT, VOICE_GROUP)), Recorder(drone.open_socket(14550))
        sender, start_time = post.open_socket(), time.monotonic()
        if not IS_CONTROL:
            threading.Timer(FADE_TIME_S, apply_fades, [lab]).start()
        for _ in iterate_at_rate(50, DURATION_S):
            for channel in range(CHANNEL_COUNT):
                sender.sendto(bytes(52), (VOICE_GROUP, VOICE_PORT + channel))
            sender.sendto(build_mavlink_frame(69, struct.pack("d3x", time.monotonic())), (drone.address, 14550))
        time.sleep(0.5)
        send_times = [
            (struct.unpack_from("d", payload, 10)[0], arrival_time) for arrival_time, payload in commands.arrivals
        ]
        offsets_s = [
            send_time - start_time for send_time, arrival_time in send_times if arrival_time - send_time < 0.08
        ]
        before_ratio = sum(offset_s < FADE_TIME_S - 1 for offset_s in offsets_s) / (50 * (FADE_TIME_S - 1))
        after_ratio = sum(offset_s >= DURATION_S - MEASURED_S for offset_s in offsets_s) / (50 * MEASURED_S)
        voice_ratio = sum(
            arrival_time - start_time >= DURATION_S - MEASURED_S for arrival_time, _ in voice.arrivals
        ) / (50 * MEASURED_S)
        sent_kbit = sum(post.get_status()["links"][0]["sent_bytes"].values()) / 125 / DURATION_S
        print(
            f"commands before the fades: {before_ratio:.1%}; in the last {MEASURED_S} s: commands {after_ratio:.1%}, "
            f"voice {voice_ratio:.1%}; mean send rate of the post: {sent_kbit:.0f} kbit/s"
        )
        assert before_ratio >= 0.98, "commands fail before the fades"
        return [f"expected at least 98% of commands within 80 ms, got {after_ratio:.1%}"] * (after_ratio < 0.98)


run_test(check_recovery)
