#!/usr/bin/env python3
"""After 1,100 one-packet UDP flows, new command flows share one 400 kbit/s policer."""

import sys
import time

from lib.load import CommandFlow, build_command, create_veth_pair, send_udp_load

post, drone = create_veth_pair()
sink = drone.create_socket()
sink.bind(("", 14551))
payload = build_command(0, 0)
for scan_port_count in (0, 1100):
    scanner = post.create_socket()
    for port in range(20000, 20000 + scan_port_count):
        scanner.sendto(b"x", (drone.address, port))
    time.sleep(0.5)
    flow = CommandFlow(post, drone)
    send_udp_load(post, drone.address, [14551], 0, 1000, 8, socket_count=20, build_payload=lambda _: payload)
    result = flow.stop_flow()
    print(f"scan_port_count={scan_port_count} other_50_hz_flow_count=20", result, post.get_drops())
sys.exit(result["miss_ratio"] > 0.01)
