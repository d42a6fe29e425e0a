#!/usr/bin/env python3
"""After the TUN interface goes down and up, the running daemon never restores its routes, and traffic leaves
unencrypted.

Promises: everything on a link is encrypted, docs/configuration.md (`allowed_ips` is routed to the peer). Fault: `ip
link set kestrel0 down`, then `up`. Linux deletes the routes and the IPv6 addresses of an interface that goes down.
Datagrams to the LAN behind the peer then follow the default route, and the status has no alert. With --control the
interface stays up.
"""

import select
import socket
import time

from lib.load import create_veth_pair
from lib_guards import IS_CONTROL, run_case

ETH_P_IP = 0x0800
LAN_ADDRESS, PAYLOAD, DATAGRAM_COUNT = "192.168.1.1", b"crew position 47.1 8.5", 20


def check_routes():
    post, drone = create_veth_pair()
    post.run_command("ip", "address", "add", f"{LAN_ADDRESS}/32", "dev", "lo")
    drone.run_command("ip", "route", "add", "default", "via", "10.97.0.1")
    if not IS_CONTROL:
        drone.run_command("ip", "link", "set", "kestrel0", "down")
        time.sleep(0.5)
        drone.run_command("ip", "link", "set", "kestrel0", "up")
    time.sleep(10)
    capture = post.create_socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    capture.bind(("mesh0", ETH_P_IP))
    sender = drone.create_socket()
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(PAYLOAD, (LAN_ADDRESS, 4242))
    plaintext_count, deadline = 0, time.monotonic() + 1
    while select.select([capture], [], [], max(0, deadline - time.monotonic()))[0]:
        plaintext_count += PAYLOAD in capture.recv(2000)
    has_ipv6_address = "fd99::2" in drone.run_command("ip", "address", "show", "kestrel0").stdout
    alerts = drone.get_status()["alerts"]
    print(f"plaintext_count={plaintext_count} has_ipv6_address={has_ipv6_address} alerts={alerts}")
    violations = [f"{plaintext_count} of {DATAGRAM_COUNT} datagrams crossed the link in plaintext"] * (
        plaintext_count > 0
    )
    return violations + ["the IPv6 overlay address is missing 10 s later"] * (not has_ipv6_address)


run_case(check_routes)
