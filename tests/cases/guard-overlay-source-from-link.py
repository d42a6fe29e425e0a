#!/usr/bin/env python3
"""With the documented rp_filter = 2, a host without a key delivers plaintext commands under a peer's overlay address.

Promises: each peer is authenticated, `allowed_ips` decides which source addresses are accepted.
Fault: none. A host on the mesh subnet has the post's overlay address, as a misconfigured spare node would, and routes
the drone's overlay address to its mesh address. Loose reverse-path filtering, which docs/deployment.md prescribes,
accepts the datagrams; neither the daemon nor `kestrel doctor` guards the overlay addresses on the links.
With --control the drone has rp_filter = 1, which the manual advises against.
"""

import select
import time

from lib.load import KESTREL, VethNode, build_command, create_veth_pair, run_command
from lib_guards import IS_CONTROL, run_case

COMMAND_PORT, COMMAND_COUNT = 14550, 20


def check_sources():
    post, drone = create_veth_pair()
    laptop = VethNode("laptop", 3)  # It runs no daemon, and is in no configuration.
    run_command(
        "ip",
        "-n",
        post.namespace,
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
    laptop.run_command(
        "ip",
        "-batch",
        "-",
        input=f"""address add 10.97.0.3/24 dev mesh1
address add {post.address}/32 dev lo
link set mesh1 up
route add {drone.address} via 10.97.0.2
""",
    )
    laptop.run_command("sh", "-c", "echo 2 > /proc/sys/net/ipv4/conf/all/arp_announce")
    drone.run_command("sh", "-c", f"echo {1 if IS_CONTROL else 2} > /proc/sys/net/ipv4/conf/all/rp_filter")
    receiver, sender = drone.create_socket(), laptop.create_socket()
    receiver.bind((drone.address, COMMAND_PORT))
    sender.bind((post.address, 0))
    for sequence in range(COMMAND_COUNT):
        sender.sendto(build_command(sequence, time.time_ns()), (drone.address, COMMAND_PORT))
        time.sleep(0.02)
    sources = []
    while select.select([receiver], [], [], 0.5)[0]:
        sources.append(receiver.recvfrom(100)[1][0])
    doctor_status = drone.run_command(KESTREL, "doctor", drone.config_path, check=False).returncode
    print(f"received_count={len(sources)} sources={set(sources)} doctor_status={doctor_status}")
    return [f"{len(sources)} of {COMMAND_COUNT} commands arrived from {sources[0]}"] if sources else []


run_case(check_sources)
