#!/usr/bin/env python3
"""The released recipe for a LAN behind a node stops working when a link may use the LAN's interface.

Setup: the post's link has no `interface`. Its LAN eth0 (192.168.1.0/24, in allowed_ips, ip_forward = 1) has the
default route, as any LAN with a DHCP router does. --control leaves the default route out.
"""

from lib.load import VethNode, create_veth_pair, start_daemons
from lib_filter import count_datagrams, edit_config, run_ip
from lib_guards import IS_CONTROL, run_case


def check_case():
    post, drone = create_veth_pair(start=False)
    tablet = VethNode("tablet", 4)
    edit_config(post, 'interface = "mesh0"\n', "")
    run_ip(
        post,
        f"link add eth0 type veth peer name eth0 netns {tablet.namespace}; address "
        f"add 192.168.1.1/24 dev eth0; link set eth0 up",
    )
    run_ip(tablet, "address add 192.168.1.5/24 dev eth0; link set eth0 up; route add default via 192.168.1.1")
    if not IS_CONTROL:
        run_ip(post, "route add default via 192.168.1.254")
    post.run_command("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
    start_daemons(post, drone)
    counts = (
        count_datagrams(tablet, "192.168.1.5", drone, drone.address),
        count_datagrams(drone, drone.address, tablet, "192.168.1.5"),
    )
    from lib.load import KESTREL

    doctor = post.run_command(KESTREL, "doctor", post.config_path, check=False)
    print(f"to_drone, to_tablet = {counts}; doctor_status={doctor.returncode}\n{doctor.stdout}")
    return [f"expected 20 datagrams each way, got {counts}"] * (min(counts) < 18)


run_case(check_case)
