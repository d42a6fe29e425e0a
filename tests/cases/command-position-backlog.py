#!/usr/bin/env python3
"""Queued position packets fill kMaxHeldBytes, and commands are dropped as policed although four links are alive."""

import sys

from lib.load import CommandFlow, create_lab_pair, send_udp_load

post, drone = create_lab_pair()
sink = drone.create_socket()
sink.bind(("", 4242))
flow = CommandFlow(post, drone)
send_udp_load(post, drone.address, [4242], 1300, 60000, 8, socket_count=4)
print(flow.stop_flow(), post.get_drops())
sys.exit(post.get_drops().get("command", {}).get("policed", 0) > 0)
