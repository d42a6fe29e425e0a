#!/usr/bin/env python3
"""docs/security.md: the packet filter drops overlay addresses on links, and traffic for a peer's default route while
the tunnel's interface is down. Traffic between programs of one host is neither.

A peer has ::/0 in its allowed_ips, and the daemon runs. A program sends to its own host's IPv6 link-local address
on a LAN interface, as it does when mDNS resolves the host's name. --control leaves out ::/0.
"""

import contextlib
import select
import socket

from lib_operator import IS_CONTROL, create_pair, run_case, start_hosts

ADDRESS, PORT = "fe80::7", 5000


def run_scenario():
    post, engine = create_pair()
    engine.run_ip("link add eth0 type veth peer name eth1")
    engine.run_ip(f"address add {ADDRESS}/64 dev eth0 nodad")
    for interface in ("eth0", "eth1"):
        engine.run_ip(f"link set {interface} up")
    if not IS_CONTROL:
        engine.config["peer"][0]["allowed_ips"].append("::/0")
    engine.config["node"]["address"].append("fd99::7/64")
    start_hosts(post, engine)
    with engine.enter_namespace():
        destination = (ADDRESS, PORT, 0, socket.if_nametoindex("eth0"))
    violations = []
    for name, kind in (("UDP", socket.SOCK_DGRAM), ("TCP", socket.SOCK_STREAM)):
        with (
            engine.create_socket(socket.AF_INET6, kind) as server,
            engine.create_socket(socket.AF_INET6, kind) as client,
        ):
            server.bind(("", PORT))
            if kind == socket.SOCK_STREAM:
                server.listen()
            client.settimeout(2)
            with contextlib.suppress(OSError):
                client.connect(destination)
                client.send(b"local")
            if not select.select([server], [], [], 1)[0]:
                violations.append(f"{name} to the host's own address {ADDRESS}%eth0 did not arrive")
    return violations


run_case(run_scenario)
