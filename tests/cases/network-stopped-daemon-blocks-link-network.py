#!/usr/bin/env python3
"""While the daemon is stopped, the filter cuts the host off from a link's own network that came up meanwhile.

Setup: the post has allowed_ips 10.0.0.0/8, and the mesh is 10.97.0.0/24. The daemon stops, or only --create-interface
has run, before the mesh gets its address. --control keeps the daemon running.
"""

import time

from lib.load import create_veth_pair
from lib_filter import count_datagrams, edit_config, run_ip
from lib_guards import IS_CONTROL, run_case


def check_case():
    post, drone = create_veth_pair(start=False)
    edit_config(drone, '"192.168.1.0/24"', '"10.0.0.0/8"')
    run_ip(drone, "address flush dev mesh0")
    drone.start_daemon()
    time.sleep(1.5)
    assert drone.get_status()
    if not IS_CONTROL:
        drone.stop_daemon()
    run_ip(drone, "address add 10.97.0.2/24 dev mesh0")
    time.sleep(1)
    count = count_datagrams(post, "10.97.0.1", drone, "10.97.0.2")
    print(f"received_count={count}")
    return [f"expected 20 datagrams between the mesh's own addresses, got {count}"] * (count < 18)


run_case(check_case)
