#!/usr/bin/env python3
"""Promises: and the TAK recipe: alerts go before positions, and reach the group's members.

The post sends 12 members on idle, lossless 20 Mbit/s LTE a burst of 12 tracks every 3 s, which is 19 kbit/s for each
member. 1.5 s after each burst it sends one emergency alert. Every member must get every alert.
--control spreads the same tracks evenly.
"""

import time

from lib.harness import run_test
from lib_clients import IS_CONTROL, LTE, TAK_GROUP, TAK_PORT, Lab, Recorder, build_event, iterate_at_rate, parse_event

MEMBER_COUNT, TRACK_COUNT, ROUND_COUNT = 12, 12, 8


def build_scenario(medium):
    name = medium.split(chr(34))[1]
    return f"""duration_s = 900
group = [{{ name = "drone", count = {MEMBER_COUNT}, media = ["{name}"] }}, {{ name = "post", media = ["{name}"] }}]
medium = [{medium}]
peering = [{{ nodes = "drone", peers = "post" }}]
"""


def join_group(lab):
    """Returns post-1 and the list of drones, all members of TAK_GROUP."""
    post, drones = lab.get_node("post-1"), [lab.get_node(f"drone-{index + 1}") for index in range(MEMBER_COUNT)]
    for node in [post, *drones]:
        node.reload_config(groups=[TAK_GROUP])
    post.wait_for_peers()
    time.sleep(4)
    return post, drones


def check_alerts():
    with Lab(build_scenario(LTE)) as lab:
        post, drones = join_group(lab)
        recorders, client = [Recorder(drone.open_socket(TAK_PORT, TAK_GROUP)) for drone in drones], post.open_socket()
        for tick in iterate_at_rate(TRACK_COUNT / 3, 3 * ROUND_COUNT):
            phase = tick % TRACK_COUNT
            for index in [phase] if IS_CONTROL else range(TRACK_COUNT * (phase == 0)):
                client.sendto(build_event(f"track-{index}", tick, 600), (TAK_GROUP, TAK_PORT))
            if phase == TRACK_COUNT // 2:
                client.sendto(build_event("alert", tick, 600, "b-a-o-tbl", "<emergency/>"), (TAK_GROUP, TAK_PORT))
        time.sleep(2)
        uids = [[parse_event(payload)[0] for payload in recorder.take_payloads()] for recorder in recorders]
        alert_counts = [member_uids.count("alert") for member_uids in uids]
        track_ratio = (sum(map(len, uids)) - sum(alert_counts)) / (MEMBER_COUNT * TRACK_COUNT * ROUND_COUNT)
        print(
            f"alerts of {ROUND_COUNT} by member: {alert_counts}; {track_ratio:.1%} of the tracks; "
            f"position counters {post.get_class_counters('position')}"
        )
        missed_count = sum(count < ROUND_COUNT for count in alert_counts)
        return [f"expected every alert at each member, but {missed_count} members missed some"] * (missed_count > 0)


run_test(check_alerts)
