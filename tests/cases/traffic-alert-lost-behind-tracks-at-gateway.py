#!/usr/bin/env python3
"""docs/classification.md, TAK: "In a multicast group, alerts go first on each member's own links".

A drone on the mesh sends 40 tracks and one emergency alert a second to the TAK group. An engine has only a lossless
64 kbit/s radio to the post, which is its gateway and repeats the group's packets. 90% of the alerts must reach the
engine. With --control the post itself sends the same events.
"""

import socket
import struct
import time

from lib.harness import run_test
from lib_clients import TAK_GROUP, TAK_PORT, Recorder, build_event, iterate_at_rate, parse_event
from lib_network import IS_CONTROL, NetworkFleet, Radio

TRACK_COUNT, DURATION_S = 40, 30


def test_alerts_through_gateway():
    with NetworkFleet(["post", "drone", "engine"]) as fleet:
        post, drone, engine = fleet.nodes.values()
        fleet.add_all_peerings()
        for node in fleet.nodes.values():
            node.groups = [TAK_GROUP]
        engine.media = []
        fleet.set_link("mesh", post, drone)
        Radio("radio", [post, engine])
        fleet.start_daemons()
        for node in (drone, engine):
            node.wait_for_peer(post)
        time.sleep(12)
        with engine.enter_namespace():
            member = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            member.bind(("", TAK_PORT))
            request = socket.inet_aton(TAK_GROUP) + bytes(4) + struct.pack("i", socket.if_nametoindex("kestrel0"))
            member.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, request)
        recorder = Recorder(member)
        with (post if IS_CONTROL else drone).enter_namespace():
            client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        for tick in iterate_at_rate(TRACK_COUNT, DURATION_S):
            client.sendto(build_event(f"track-{tick % TRACK_COUNT}", tick, 300), (TAK_GROUP, TAK_PORT))
            if tick % TRACK_COUNT == TRACK_COUNT // 2:
                client.sendto(build_event("alert", tick, 400, "b-a-o-tbl"), (TAK_GROUP, TAK_PORT))
        time.sleep(3)
        uids = [parse_event(payload)[0] for payload in recorder.take_payloads()]
    assert uids, "the engine got no event"
    alert_count = uids.count("alert")
    summary = f"the engine got {alert_count} of {DURATION_S} alerts, and {len(uids) - alert_count} tracks"
    print(summary)
    return [summary] * (alert_count < 0.9 * DURATION_S)


run_test(test_alerts_through_gateway)
