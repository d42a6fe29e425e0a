#!/usr/bin/env python3
"""Of two certificates for one name the later wins, and two nodes certified for one address both serve it.

A fleet of 14 on LTE has `idle_peers = 8`. engine-1 breaks down, and is not revoked. A spare gets its name and address
with a new key (with --rename, only its address). Each node that knew engine-1 must reach the spare.
--control also revokes the old key.
"""

import concurrent.futures
import sys
import time

from lib_member import IS_CONTROL, poll_until, run_case

NODE_KEYS = "idle_peers = 8\n"


def check_spare(network):
    authority = network.add_authority("ca")
    post = network.add_node("post-1").join_lte().install_certificate(authority, "post")
    broken, *others = (
        network.add_node(f"engine-{index}").join_lte(post).install_certificate(authority, "crew")
        for index in range(1, 14)
    )
    for node in network.nodes:
        node.write_config([authority.format_file()], NODE_KEYS).start_daemon()
    for node in others:
        node.wait_for_contact(post, broken)
    time.sleep(5)
    broken.stop_daemon()
    if IS_CONTROL:
        post.apply_policy(authority.run_ca("revoke", "engine-1").stdout)
    spare = network.add_node("engine-21" if "--rename" in sys.argv else "engine-1").join_lte(post)
    spare.address = broken.address
    spare.install_certificate(authority, "crew").write_config([authority.format_file()], NODE_KEYS).start_daemon()
    spare.wait_for_contact(post)
    with concurrent.futures.ThreadPoolExecutor(len(others)) as executor:
        results = list(executor.map(lambda node: poll_until(lambda: node.can_ping(spare), 70), others))
    names = [node.name for node, has_contact in zip(others, results, strict=False) if not has_contact]
    print(f"{len(names)} of {len(others)} nodes did not reach the spare within 70 s")
    return [f"no contact with the spare from {names}"] if names else []


run_case(check_spare)
