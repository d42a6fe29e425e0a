#!/usr/bin/env python3
"""A default-class flood overflows the TUN queue. Commands are lost, and the status counts no drop."""

import sys

from lib.load import CommandFlow, create_veth_pair, send_udp_load, start_function

post, drone = create_veth_pair("20mbit")
sink = drone.create_socket()
sink.bind(("", 7000))
flow = CommandFlow(post, drone)
for process in [start_function(send_udp_load, post, drone.address, [7000], 65000, 1e6, 8) for _ in range(3)]:
    process.join()
result = flow.stop_flow()
tun_drop_count = next(int(line.split()[12]) for line in open(f"/proc/{post.pid}/net/dev") if "kestrel0" in line)
print(
    result,
    f"tun_drop_count={tun_drop_count}",
    "command_drops:",
    post.get_drops().get("command"),
    "P1:",
    post.get_status()["promises"][0]["state"],
)
sys.exit(tun_drop_count > 0 and result["miss_ratio"] > 0.03)
