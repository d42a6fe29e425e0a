#!/usr/bin/env python3
"""A node that sends to a group without listing it must reach the members, whatever it sent to earlier.

A dispatcher sends 0.4 s of voice to each of 16 channels that it does not list, pauses for 45 s, and sends to a 17th.
With --control it sends to 15 channels first.
"""

import socket
import time

from lib_certified_network import IS_CONTROL, VOICE_PORT, drain_socket, run_case

COMMON_GROUP, CHANNELS, PACKET_COUNT = "239.192.41.1", [f"239.192.42.{index}" for index in range(1, 18)], 20


def count_channel_packets(dispatcher, member, channel):
    with dispatcher.open_socket() as sender_socket, member.open_socket(VOICE_PORT, channel) as receiver_socket:
        sender_socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(dispatcher.address))
        for sequence in range(PACKET_COUNT):
            sender_socket.sendto(b"voice %08d" % sequence, (channel, VOICE_PORT))
            time.sleep(0.02)
        time.sleep(0.5)
        return len(drain_socket(receiver_socket))


def check_channels(network):
    dispatcher = network.add_node("dispatcher", groups=[COMMON_GROUP])
    member = network.add_node("engine", groups=[COMMON_GROUP, *CHANNELS])
    network.start_emulator()
    network.set_link(dispatcher, member)
    network.start_daemons()
    dispatcher.wait_for_contact(member)
    time.sleep(3)
    for channel in CHANNELS[: 15 if IS_CONTROL else 16]:
        if count_channel_packets(dispatcher, member, channel) < PACKET_COUNT / 2:
            raise RuntimeError(f"the voice to {channel} does not arrive")
    time.sleep(45)
    delivered_count = count_channel_packets(dispatcher, member, CHANNELS[-1])
    return (
        [f"{delivered_count} of {PACKET_COUNT} packets to {CHANNELS[-1]} arrive"]
        if delivered_count < PACKET_COUNT / 2
        else []
    )


run_case(check_channels)
