#!/usr/bin/env python3
"""`kestrel ping` and `kestrel wait` must connect an idle peer over a route of several hops.

The chain is crew-0, ..., crew-5, with certificates, lossless links and no fault. crew-0 waits for crew-2, which is two
hops away, and pings crew-5. With --control, ICMP echo requests to both precede the commands.
"""

import time

from lib_certified_network import IS_CONTROL, poll_until, run_case


def check_commands(network):
    nodes = [network.add_node(f"crew-{index}") for index in range(6)]
    network.start_emulator()
    network.connect_chain(nodes)
    network.start_daemons()
    time.sleep(8)
    source, near, far = nodes[0], nodes[2], nodes[5]
    if IS_CONTROL:
        source.wait_for_contact(near, far)
    violations = []
    result = source.run_cli("wait", near.name, "--timeout", 15)
    if result.returncode != 0:
        violations.append(f"`kestrel wait {near.name}`: {result.stderr.strip()}")
    if not poll_until(lambda: source.run_cli("ping", far.name).returncode == 0, 45):
        violations.append(f"`kestrel ping {far.name}` gets no reply in 45 s")
    start_time = time.monotonic()
    source.wait_for_contact(near, far)
    print(f"ICMP echo requests reach both after {time.monotonic() - start_time:.1f} s")
    return violations


run_case(check_commands)
