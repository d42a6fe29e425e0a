#!/usr/bin/env python3
"""A default-class multicast flood takes 12 MiB for each member, and the daemon keeps that memory afterward."""

import sys
import time

from lib.load import CommandFlow, VethNode, send_udp_load, start_daemons

GROUPS = 'groups = ["239.2.3.1"]'
post, members = VethNode("post", 1), [VethNode(f"member-{index}", index) for index in range(2, 22)]
post.run_command("ip", "link", "add", "mesh0", "up", "type", "bridge")
post.run_command("ip", "address", "add", "10.97.0.1/24", "dev", "mesh0")
post.run_command(
    "tc", "qdisc", "add", "dev", "mesh0", "root", "tbf", "rate", "50mbit", "burst", "16k", "latency", "200ms"
)
for member in members:
    post.run_command(
        "ip",
        "link",
        "add",
        f"port{member.index}",
        "master",
        "mesh0",
        "up",
        "type",
        "veth",
        "peer",
        "name",
        "mesh0",
        "netns",
        member.namespace,
    )
    member.run_command("ip", "address", "add", f"10.97.0.{member.index}/24", "dev", "mesh0")
    member.run_command("ip", "link", "set", "mesh0", "up")
    member.write_config(post, GROUPS)
post.write_config(
    members[0],
    GROUPS,
    "".join(
        f'[[peer]]\nname = "{member.name}"\npublic_key = "{member.public_key}"\nallowed_ips = "{member.address}/32"\n'
        for member in members[1:]
    ),
)
start_daemons(post, *members)
time.sleep(3)
initial_rss_mib = post.get_usage()["rss_mib"]
flow = CommandFlow(post, members[0])
send_udp_load(post, "239.2.3.1", [7000], 1300, 10000, 4)
result = flow.stop_flow()
time.sleep(40)
print(f"initial_rss_mib={initial_rss_mib} 40 s after the flood:", post.get_usage(), result)
sys.exit(post.get_usage()["rss_mib"] > initial_rss_mib + 100)
