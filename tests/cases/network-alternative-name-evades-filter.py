#!/usr/bin/env python3
"""Promise (docs/security.md: on a link's `interface`, packets from or to an overlay address are dropped).

The link's `interface` is the alternative name that udev gives the device and `ip link` shows. The link works, but the
filter's rules never match it, so a host without a key reads the dashboard on the overlay address.
--control writes the primary name.
"""

import contextlib
import socket

from lib.load import KESTRELD
from lib_operator import IS_CONTROL, create_pair, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    engine.run_ip("link property add dev mesh altname enp2s0")
    engine.config["link"][0]["interface"] = "mesh" if IS_CONTROL else "enp2s0"
    engine.config["node"]["dashboard"] = f"{engine.address}:7471"
    start_hosts(post, engine)
    print("doctor:", engine.run_doctor())

    # The post becomes an ordinary host on the link.
    post.stop_daemon()
    post.run_command(KESTRELD, "--config", post.config_path, "--remove-interface")
    post.run_ip(f"route add {engine.address} via 10.100.0.{engine.index}")
    with post.create_socket(kind=socket.SOCK_STREAM) as client, contextlib.suppress(TimeoutError):
        client.settimeout(3)
        client.connect((engine.address, 7471))
        client.sendall(b"GET /v1/status HTTP/1.1\r\nHost: localhost\r\n\r\n")
        return [f"a host without a key got {client.recv(15)!r} from the overlay address"]
    return []


run_case(run_scenario)
