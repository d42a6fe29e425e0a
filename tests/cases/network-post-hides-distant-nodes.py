#!/usr/bin/env python3
"""A node must be reachable over a chain of mesh hops when the chain has a post.

The chain is first, crew-1, ..., crew-6, with certificates and lossless links. After 20 s without traffic, crew-1
and the first node send to crew-6 and crew-5, which are five hops away. The first node has the role `post`. With
--control its role is `crew`. With --fleet the post has a [[peer]] table for each node, as `kestrel fleet` writes.
"""

import sys
import time

from lib_certified_network import IS_CONTROL, format_keys, poll_until, run_case

TIMEOUT_S = 30


def check_distant_nodes(network):
    first = network.add_node("first", "crew" if IS_CONTROL else "post")
    crews = [network.add_node(f"crew-{index}") for index in range(1, 7)]
    for crew in crews if "--fleet" in sys.argv else []:
        for node, peer in ((first, crew), (crew, first)):
            fields = {
                "name": peer.name,
                "public_key": peer.public_key,
                "role": peer.role,
                "allowed_ips": [f"{peer.address}/32"],
            }
            node.tables += "[[peer]]\n" + format_keys(fields)
    network.start_emulator()
    network.connect_chain(network.nodes)
    network.start_daemons()
    time.sleep(20)
    for node, neighbor in zip(network.nodes, network.nodes[1:], strict=False):
        node.wait_for_contact(neighbor)
    violations = []
    for sender, receiver in ((crews[0], crews[5]), (first, crews[4])):
        start_time = time.monotonic()
        if poll_until(lambda: sender.can_ping(receiver), TIMEOUT_S):
            print(f"{sender.name} reaches {receiver.name} after {time.monotonic() - start_time:.1f} s")
        else:
            output = sender.run_cli("ping", receiver.name).stderr.strip()
            violations.append(
                f"{sender.name} gets no answer from {receiver.name} in {TIMEOUT_S} s; `kestrel ping`: {output}"
            )
    return violations


run_case(check_distant_nodes)
