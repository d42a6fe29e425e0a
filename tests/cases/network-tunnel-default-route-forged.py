#!/usr/bin/env python3
"""With a default route through the tunnel, a host without a key on the mesh sends through the tunnel into the post's
network.

Setup: the drone serves the LAN 192.168.2.0/24, and has allowed_ips 0.0.0.0/0 for the post. --control lists the
post's network 172.30.0.0/24 in place of the default route.
"""

from lib.load import create_veth_pair, start_daemons
from lib_filter import add_mesh_host, count_datagrams, edit_config, run_ip
from lib_guards import IS_CONTROL, run_case


def check_case():
    post, drone = create_veth_pair(start=False)
    edit_config(drone, "192.168.1.0/24", "172.30.0.0/24" if IS_CONTROL else "0.0.0.0/0")
    run_ip(post, "address add 172.30.0.1/32 dev lo")
    run_ip(
        drone,
        "link add eth0 type veth peer name tablet0; address add 192.168.2.1/24 "
        "dev eth0; link set eth0 up; link set tablet0 up",
    )
    drone.run_command(
        "sh", "-c", "echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter; echo 1 > /proc/sys/net/ipv4/ip_forward"
    )
    start_daemons(post, drone)
    host = add_mesh_host(post)
    run_ip(host, "address add 192.168.2.5/32 dev lo; route add default via 10.97.0.2")
    count = count_datagrams(host, "192.168.2.5", post, "172.30.0.1")
    print(f"injected_count={count}")
    return [f"{count} of 20 datagrams of a host without a key crossed the tunnel"] * (count > 0)


run_case(check_case)
