#!/usr/bin/env python3
"""A post whose Ethernet is both its link's `interface` and its LAN serves that LAN, or its status says why not.

Setup: a prefix in allowed_ips, and ip_forward = 1. --control adds lan = "eth0", and then the LAN must be served.
"""

from lib.load import VethNode, create_veth_pair, start_daemons, wait_until
from lib_filter import count_datagrams, run_ip
from lib_guards import IS_CONTROL, run_case


def check_case():
    post, drone = create_veth_pair(start=False)
    tablet = VethNode("tablet", 4)
    post.write_config(
        drone,
        'lan = "eth0"' if IS_CONTROL else "",
        '[[link]]\nname = "wired"\ntype = "udp"\ninterface = "eth0"\nport = 7480',
    )
    run_ip(
        post,
        f"link add eth0 type veth peer name eth0 netns {tablet.namespace}; address "
        f"add 192.168.1.1/24 dev eth0; link set eth0 up",
    )
    run_ip(tablet, "address add 192.168.1.5/24 dev eth0; link set eth0 up; route add default via 192.168.1.1")
    post.run_command("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
    start_daemons(post, drone)
    counts = (
        count_datagrams(tablet, "192.168.1.5", drone, drone.address),
        count_datagrams(drone, drone.address, tablet, "192.168.1.5"),
    )
    print(f"to_drone, to_tablet = {counts}")
    if IS_CONTROL:
        return [f"expected 20 datagrams each way, got {counts}"] * (min(counts) < 18)

    def is_reported():
        status = post.get_status()
        has_remedy = any("`lan`" in alert["remedy"] for alert in status["alerts"])
        return has_remedy and status["host_dropped_packets"]["link_filter"] >= 40

    return ["expected an alert that names `lan`, and 40 counted packets"] * (not wait_until(is_reported, 8))


run_case(check_case)
