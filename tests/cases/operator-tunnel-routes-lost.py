#!/usr/bin/env python3
"""Promise (docs/configuration.md: allowed_ips are routed to the peer; docs/security.md: every frame is encrypted).

Fault: kestrel0 is set down and up again, as a network manager or an operator does. The kernel deletes its routes and
the daemon never restores them. Traffic to the peer's LAN then follows the default route in plaintext, while the status
shows no alert. --control leaves the interface alone.
"""

import contextlib
import socket
import time

from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts

ETH_P_ALL, MARKER = 3, b"PLAINTEXT-MARKER"


def run_scenario():
    post, engine = create_pair(["lte"])
    post.run_ip("address add 192.168.1.10/32 dev lo")
    engine.run_ip("route add default via 10.100.0.1")
    engine.config["peer"][0]["allowed_ips"].append("192.168.1.0/24")
    start_hosts(post, engine)
    require("kestrel0" in engine.run_ip("route get 192.168.1.10"), "the LAN is not routed into the tunnel")
    if not IS_CONTROL:
        engine.run_ip("link set kestrel0 down")
        engine.run_ip("link set kestrel0 up")
    time.sleep(20)

    capture = post.create_socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    capture.bind(("lte", ETH_P_ALL))
    capture.settimeout(0.05)
    sender, plaintext_count = engine.create_socket(), 0
    listener = post.create_socket()
    listener.bind(("192.168.1.10", 14550))
    for _ in range(20):
        sender.sendto(MARKER, ("192.168.1.10", 14550))
        deadline = time.monotonic() + 0.1
        while time.monotonic() < deadline:
            with contextlib.suppress(TimeoutError):
                plaintext_count += MARKER in capture.recv(2048)
    print(
        f"plaintext datagrams={plaintext_count} of 20, alerts={engine.get_status()['alerts']}, "
        f"doctor={engine.run_doctor()}"
    )
    return [f"{plaintext_count} datagrams crossed the link in plaintext"] if plaintext_count else []


run_case(run_scenario)
