#!/usr/bin/env python3
"""With a multipath default route, the interfaces of a link without `interface` are not filtered as links.

Promise: docs/security.md, "Each interface with a default route then counts as a link".
A host without a key sends from an address of the drone's LAN to the post's LAN, and the drone forwards that into the
tunnel. --control has a default route with one next hop.
"""

from lib.load import create_veth_pair, start_daemons
from lib_filter import add_mesh_host, count_datagrams, edit_config, run_ip
from lib_guards import IS_CONTROL, run_case


def check_case():
    post, drone = create_veth_pair(start=False)
    edit_config(drone, 'interface = "mesh0"\n', "")
    run_ip(post, "address add 192.168.1.1/32 dev lo")
    run_ip(
        drone,
        "link add wwan0 type veth peer name carrier0; address add 100.64.0.2/24 "
        "dev wwan0; link set wwan0 up; link set carrier0 up",
    )
    run_ip(
        drone,
        "route add default " + ("via 10.97.0.3" if IS_CONTROL else "nexthop via 10.97.0.3 nexthop via 100.64.0.1"),
    )
    drone.run_command(
        "sh", "-c", "echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter; echo 1 > /proc/sys/net/ipv4/ip_forward"
    )
    start_daemons(post, drone)
    host = add_mesh_host(post)
    run_ip(host, "address add 192.168.2.5/32 dev lo; route add 192.168.1.0/24 via 10.97.0.2")
    count = count_datagrams(host, "192.168.2.5", post, "192.168.1.1")
    print(f"injected_count={count}")
    return [f"{count} of 20 datagrams of a host without a key crossed the tunnel"] * (count > 0)


run_case(check_case)
