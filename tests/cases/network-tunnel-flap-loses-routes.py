#!/usr/bin/env python3
"""Promise: `groups` and `allowed_ips` are routed into the tunnel, and every frame is encrypted.

Fault: after `ip link set kestrel0 down` and `up`, the kernel has deleted the daemon's routes, and only a reload
restores them. Multicast and a standby prefix then follow the default route in plaintext, while the peer stays
connected. With --control, the interface stays up.
"""

import socket
import time

from lib.harness import run_command, run_test
from lib_network import IS_CONTROL, NetworkFleet, Probe

GROUP, ANYCAST_ADDRESS, ETH_P_ALL = "239.2.3.1", "10.98.0.1", 3


def test_routes_after_tunnel_flap():
    with NetworkFleet(["engine", "post"]) as fleet:
        engine, post = fleet.nodes.values()
        fleet.add_all_peerings()
        fleet.set_link("mesh", engine, post)
        engine.groups = post.groups = [GROUP]
        post.extra_addresses = [ANYCAST_ADDRESS]
        run_command("ip", "-n", engine.namespace, "route", "add", "default", "dev", "mesh")
        fleet.start_daemons()
        engine.wait_for_peer(post)
        if not IS_CONTROL:
            for state in ("down", "up"):
                run_command("ip", "-n", engine.namespace, "link", "set", "kestrel0", state)
        time.sleep(10)
        with engine.enter_namespace():
            capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
            capture.bind(("mesh", ETH_P_ALL))
        probes = [Probe("position", engine, [post], GROUP, 64), Probe("command", engine, [post], ANYCAST_ADDRESS, 64)]
        for _ in range(10):
            for probe in probes:
                probe.send_datagram()
            time.sleep(0.1)
        time.sleep(1)
        plaintext_count = 0
        try:
            while True:
                plaintext_count += b"x" * 60 in capture.recv(2048)
        except BlockingIOError:
            pass
        delivered_counts = [probe.summarize_period()["delivered_count"] for probe in probes]
        print(
            f"delivered {delivered_counts} of 10 each; {plaintext_count} in plaintext on the mesh;",
            "connected:",
            engine.get_peer_status(post)["connected"],
        )
    violations = [f"{plaintext_count} datagrams left on the mesh in plaintext"] if plaintext_count else []
    return violations + ([] if min(delivered_counts) >= 9 else [f"{delivered_counts} of 10 datagrams each arrived"])


run_test(test_routes_after_tunnel_flap)
