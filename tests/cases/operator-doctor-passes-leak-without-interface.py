#!/usr/bin/env python3
"""Promise (docs/operation.md, Doctor): `kestrel doctor` "works while the daemon is stopped".

Before the first start, or after `kestreld --remove-interface`, it reports "ok leaks: overlay traffic is dropped while
the daemon is stopped", while a datagram to a peer's overlay address leaves by the default route unencrypted.
--control runs `kestreld --create-interface` first.
"""

import select
import socket

from lib.load import KESTRELD
from lib_operator import IS_CONTROL, create_pair, run_case

ETH_P_IP = 0x0800
PAYLOAD = b"plaintext position"


def run_scenario():
    post, engine = create_pair()
    engine.run_ip("route add default via 10.100.0.1")
    engine.write_config()
    if IS_CONTROL:
        engine.run_command(KESTRELD, "--config", engine.config_path, "--create-interface")
    is_reported = any(finding["check"] == "leaks" for finding in engine.run_doctor()[1])
    capture = post.create_socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP))
    engine.create_socket().sendto(PAYLOAD, (post.address, 14550))
    has_leaked = False
    while select.select([capture], [], [], 1)[0]:
        has_leaked |= PAYLOAD in capture.recv(2048)
    return ["the check `leaks` is ok, and the datagram crossed the link unencrypted"] * (has_leaked and not is_reported)


run_case(run_scenario)
