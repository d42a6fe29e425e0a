#!/usr/bin/env python3
"""Traffic for a peer's 0.0.0.0/0 leaves in plaintext after kestrel0 goes down and up while the daemon is stopped.

--control leaves the interface alone.
"""

from lib.load import create_veth_pair, start_daemons
from lib_filter import add_mesh_host, count_datagrams, edit_config, run_ip
from lib_guards import IS_CONTROL, run_case


def check_case():
    post, drone = create_veth_pair(start=False)
    edit_config(drone, "192.168.1.0/24", "0.0.0.0/0")
    host = add_mesh_host(post)
    run_ip(host, "address add 172.30.0.1/32 dev lo")
    run_ip(drone, "route add default via 10.97.0.3")
    start_daemons(post, drone)
    drone.stop_daemon()
    if not IS_CONTROL:
        drone.run_command("sh", "-c", "ip link set kestrel0 down; ip link set kestrel0 up", check=False)
    count = count_datagrams(drone, "0.0.0.0", host, "172.30.0.1")
    print(f"leaked_count={count}")
    return [f"{count} of 20 datagrams left in plaintext"] * (count > 0)


run_case(check_case)
