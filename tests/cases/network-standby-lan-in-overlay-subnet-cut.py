#!/usr/bin/env python3
"""A post loses its own LAN when its standby lists the same prefix, and that prefix lies in the overlay subnet.

Setup: both posts serve 10.99.50.0/24 (overlay 10.99.0.0/16), and are peers, as `kestrel fleet` makes them. The LAN
has the post's default route, and `lan = "eth0"` is set. --control leaves the prefix out of the standby's allowed_ips.
"""

from lib.load import VethNode, create_veth_pair, start_daemons
from lib_filter import count_datagrams, edit_config, run_ip
from lib_guards import IS_CONTROL, run_case


def check_case():
    post, drone = create_veth_pair(start=False)
    tablet, standby = VethNode("tablet", 4), VethNode("standby", 5)
    prefixes = '"10.99.0.5/32"' + ("" if IS_CONTROL else ', "10.99.50.0/24"')
    post.write_config(
        drone,
        'lan = "eth0"\ngroups = ["239.2.3.1"]',
        f'[[peer]]\nname = "standby"\npublic_key = "{standby.public_key}"\nallowed_ips = [{prefixes}]',
    )
    edit_config(drone, "192.168.1.0/24", "10.99.50.0/24")
    run_ip(
        post,
        f"link add eth0 type veth peer name eth0 netns {tablet.namespace}; address add 10.99.50.1/24 "
        f"dev eth0; link set eth0 up; route add default via 10.99.50.254",
    )
    run_ip(tablet, "address add 10.99.50.5/24 dev eth0; link set eth0 up; route add default via 10.99.50.1")
    post.run_command("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
    post.start_daemon()
    start_daemons(drone)
    counts = (
        count_datagrams(tablet, "10.99.50.5", drone, drone.address),
        count_datagrams(drone, drone.address, tablet, "10.99.50.5"),
        count_datagrams(tablet, "10.99.50.5", post, "10.99.50.1"),
    )
    print(f"to_drone, to_tablet, tablet_to_post = {counts}")
    return [f"expected 20 datagrams of each flow, got {counts}"] * (min(counts) < 18)


run_case(check_case)
