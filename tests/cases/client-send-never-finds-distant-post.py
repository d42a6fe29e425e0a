#!/usr/bin/env python3
"""`kestrel send --to post` delivers to a post that is four lossless hops away.

The chain is post-1, crew-1, ..., crew-4, with certificates and no groups. crew-4 has never met a post.
--control addresses the post by its name.
"""

import time

from lib_lab_clients import IS_CONTROL, Network, run_test

TIMEOUT_S = 45


def test_distant_send(stack):
    network = Network(stack)
    nodes = ["post-1", "crew-1", "crew-2", "crew-3", "crew-4"]
    for index, node in enumerate(nodes):
        hops = [hop for hop in (index - 1, index) if 0 <= hop < len(nodes) - 1]
        interfaces = {f"m{hop}": f"172.16.{hop}.{index + 1}/24" for hop in hops}
        network.add_node(node, interfaces, role="crew" if index else "post")
    network.start_daemons(*nodes)
    time.sleep(8)
    path = network.directory / "report.txt"
    path.write_text("report")
    receiver = "post-1" if IS_CONTROL else "post"
    result = network.run_cli(nodes[-1], "send", "--to", receiver, "--timeout", TIMEOUT_S, path, check=False)
    print(result.stdout.strip())
    return [f"kestrel send exited with {result.returncode}: {result.stderr.strip()}"] if result.returncode else []


run_test(test_distant_send)
