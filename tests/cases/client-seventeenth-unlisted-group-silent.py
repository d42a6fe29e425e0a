#!/usr/bin/env python3
"""A dispatcher that talks on 19 channels in turn, none of which its `groups` lists, must reach each one's member.

The talker's socket names kestrel0 as its multicast interface. With --control the talker lists the channels.
"""

import socket
import struct
import time

from lib_lab_clients import IS_CONTROL, Lab, format_lte_scenario, require, run_test

OWN_GROUP = "239.2.3.1"
CHANNELS = [f"239.192.41.{index}" for index in range(1, 20)]
PACKET_COUNT = 25


def test_unlisted_groups(stack):
    groups = [OWN_GROUP, *CHANNELS]
    node_keys = {"*": {"groups": groups}, "viewer-1": {"groups": groups if IS_CONTROL else [OWN_GROUP]}}
    lab = Lab(stack, format_lte_scenario(drone_count=1, viewer_count=1), node_keys)
    (talker_socket,), interface_index = lab.open_sockets("viewer-1", 1)
    talker_socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, struct.pack("8xi", interface_index))
    time.sleep(4)
    counts = {}
    for index, channel in enumerate(CHANNELS):
        receiver = lab.open_receiver("post-1", 38801, channel)
        # The first 16 channels are idle for over a minute before the next one starts.
        time.sleep(65 if index == 16 else 0)
        for _ in range(PACKET_COUNT):
            talker_socket.sendto(bytes(60), (channel, 38801))
            time.sleep(0.02)
        time.sleep(0.2)
        counts[channel] = len(receiver.records)
    print(f"received of {PACKET_COUNT}: {list(counts.values())}; drops: {lab.get_drops('viewer-1', 'voice')}")
    require(counts[CHANNELS[0]] > 0, "the first channel is silent")
    return [f"{channel}: {count} of {PACKET_COUNT} packets" for channel, count in counts.items() if count < 15]


run_test(test_unlisted_groups)
