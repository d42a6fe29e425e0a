#!/usr/bin/env python3
"""Promise: commands arrive on a live fast link, and speech crosses a `broadcast` link once.

Fault: a member is never forgotten. When the sender draws a new group key (each hour, or on a reload that removes a
peer), members that are switched off cannot confirm it and get unicast copies for good. Each costs about 120 kbit/s
for one 21 kbit/s channel, sent on its dead path without congestion control. With 20 vehicles off, one talker fills
a lossless 2 Mbit/s mesh, and the only live peer loses its commands and the speech. --control leaves the vehicles
running.
"""

import struct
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

TRUCK_COUNT, DURATION_S = 21, 12
SCENARIO = f"""duration_s = 600
group = [{{ name = "drone", media = ["mesh"] }}, {{ name = "post", media = ["mesh"] }},
         {{ name = "truck", count = {TRUCK_COUNT}, media = ["mesh"] }}]
medium = [{BROADCAST_MESH.replace("50000", "2000")}]
peering = [{{ nodes = ["drone", "truck"], peers = "post" }}]
"""


def check_commands():
    with Lab(SCENARIO) as lab:
        for index in range(1, TRUCK_COUNT + 1):
            lab.get_node(f"truck-{index}").reload_config(groups=[VOICE_GROUP])
        drone, post = lab.get_pair(6, groups=[VOICE_GROUP])
        voice, commands = Recorder(drone.open_socket(VOICE_PORT, VOICE_GROUP)), Recorder(drone.open_socket(14550))
        sender = post.open_socket()

        def measure_commands(label):
            """Sends speech and commands. Returns the share of commands that arrive within 80 ms."""
            voice.arrivals, commands.arrivals = [], []
            start_bytes = sum(post.get_status()["links"][0]["sent_bytes"].values())
            for _ in iterate_at_rate(50, DURATION_S):
                sender.sendto(bytes(52), (VOICE_GROUP, VOICE_PORT))
                sender.sendto(build_mavlink_frame(69, struct.pack("d3x", time.monotonic())), (drone.address, 14550))
            sent_kbit = (sum(post.get_status()["links"][0]["sent_bytes"].values()) - start_bytes) / 125 / DURATION_S
            time.sleep(1)
            ratio = sum(
                arrival_time - struct.unpack_from("d", payload, 10)[0] < 0.08
                for arrival_time, payload in commands.arrivals
            ) / (50 * DURATION_S)
            print(
                f"{label}: commands {ratio:.1%}, voice {len(voice.arrivals) / (50 * DURATION_S):.1%}, "
                f"sent {sent_kbit:.0f} kbit/s"
            )
            return ratio

        if not IS_CONTROL:
            lab.run_lab("kill", "truck")
        time.sleep(15)
        assert measure_commands("before the new key") >= 0.98, "commands fail before the trigger"
        text = post.config_path.read_text()
        removed_table = text[text.rindex("[[peer]]") :]
        assert "truck-" in removed_table
        post.reload_config([(removed_table, "")])
        time.sleep(10)
        ratio = measure_commands("after the new key")
        return [f"expected at least 98% of commands within 80 ms, got {ratio:.1%}"] * (ratio < 0.98)


run_test(check_commands)
