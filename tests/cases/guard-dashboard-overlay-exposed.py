#!/usr/bin/env python3
"""A dashboard that is bound to the overlay address answers a host that is not a peer, in plaintext on the link.

Promise: docs/operation.md, Dashboard: bind it "to the overlay address so that only peers can connect".
Fault: none. A host without a key shares the mesh subnet, and routes the overlay address to the node's mesh address.
Linux accepts a packet for any local address on any interface, and the listener is not bound to the TUN device.
With --control that host has no such route.
"""

import json

from lib.load import VethNode, create_veth_pair, run_command, start_daemons
from lib_guards import DASHBOARD_PORT, IS_CONTROL, connect_tcp, exchange_bytes, parse_status_code, run_case

REQUEST = b"GET /v1/status HTTP/1.1\r\nHost: 10.99.0.1:7471\r\nConnection: close\r\n\r\n"


def fetch_status(client, address):
    try:
        return exchange_bytes(connect_tcp(client, address, timeout_s=3), REQUEST)
    except OSError:
        return b""


def check_dashboard():
    post, drone = create_veth_pair(start=False)
    post.write_config(drone, f'dashboard = "{post.address}:{DASHBOARD_PORT}"')
    laptop = VethNode("laptop", 3)  # It runs no daemon, and is in no configuration.
    run_command(
        "ip",
        "-n",
        drone.namespace,
        "link",
        "add",
        "link",
        "mesh0",
        "name",
        "mesh1",
        "netns",
        laptop.namespace,
        "type",
        "macvlan",
        "mode",
        "bridge",
    )
    laptop.run_command("ip", "address", "add", "10.97.0.3/24", "dev", "mesh1")
    laptop.run_command("ip", "link", "set", "mesh1", "up")
    # Strict filtering in the node's own namespace does not help either.
    post.run_command("sh", "-c", "echo 1 > /proc/sys/net/ipv4/conf/all/rp_filter")
    start_daemons(post, drone)
    assert parse_status_code(fetch_status(drone, post.address)) == 200, "the peer cannot read the dashboard"
    if not IS_CONTROL:
        laptop.run_command("ip", "route", "add", post.address, "via", "10.97.0.1")
    response = fetch_status(laptop, post.address)
    print(f"host that is not a peer: status_code={parse_status_code(response)} response_size={len(response)}")
    if parse_status_code(response) != 200:
        return []
    peers = json.loads(response.split(b"\r\n\r\n", 1)[1])["peers"]
    return [f"a host that is not a peer read {[(peer['name'], peer['paths'][0]['endpoint']) for peer in peers]}"]


run_case(check_dashboard)
