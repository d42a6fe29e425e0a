#!/usr/bin/env python3
"""A route that the kernel does not use removes a peer's LAN prefix from the overlay filter.

Setup: `ip route add blackhole 192.168.1.0/24 metric 5000`, a guard against leaks, which loses to the tunnel's route.
--control leaves it out.
"""

from lib.load import create_veth_pair, start_daemons
from lib_filter import add_mesh_host, count_datagrams, run_ip
from lib_guards import IS_CONTROL, run_case


def check_case():
    post, drone = create_veth_pair(start=False)
    if not IS_CONTROL:
        run_ip(drone, "route add blackhole 192.168.1.0/24 metric 5000")
    drone.run_command("sh", "-c", "echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter")
    start_daemons(post, drone)
    assert "kestrel0" in drone.run_command("ip", "route", "get", "192.168.1.5").stdout
    host = add_mesh_host(post)
    run_ip(host, "address add 192.168.1.5/32 dev lo")
    count = count_datagrams(host, "192.168.1.5", drone, "10.97.0.2")
    print(f"forged_count={count}")
    return [f"{count} of 20 plain datagrams arrived from the post's LAN prefix"] * (count > 0)


run_case(check_case)
