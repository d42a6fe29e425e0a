#!/usr/bin/env python3
"""A route on a link sends traffic for the post's overlay address in plaintext, if allowed_ips has it only in a prefix.

Promise: docs/security.md, "No route exempts a node's address".
Setup: the drone has allowed_ips = ["10.99.0.0/16"] for its post. The mesh's DHCP server adds a route to 10.99.0.0/24.
--control also lists 10.99.0.1/32.
"""

import time

from lib.load import create_veth_pair, start_daemons
from lib_filter import add_mesh_host, count_datagrams, edit_config, run_ip
from lib_guards import IS_CONTROL, run_case


def check_case():
    post, drone = create_veth_pair(start=False)
    edit_config(drone, '"10.99.0.1/32"', '"10.99.0.0/16"' + (', "10.99.0.1/32"' if IS_CONTROL else ""))
    start_daemons(post, drone)
    host = add_mesh_host(post)
    run_ip(host, "address add 10.99.0.1/32 dev lo")
    run_ip(drone, "route add 10.99.0.0/24 via 10.97.0.3 proto dhcp metric 100")
    time.sleep(1)
    counts = (
        count_datagrams(drone, "0.0.0.0", host, post.address),
        count_datagrams(host, post.address, drone, "10.97.0.2"),
    )
    print(f"leaked_count, forged_count = {counts}")
    return [f"plain datagrams to and from the post's address crossed the mesh: {counts}"] * (max(counts) > 0)


run_case(check_case)
