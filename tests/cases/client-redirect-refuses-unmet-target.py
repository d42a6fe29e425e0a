#!/usr/bin/env python3
"""`kestrel bulk redirect` gives a removed peer's messages to another peer, whose name the node looks up.

In a cellular fleet of more than idle_peers nodes, engine-8 is revoked while engine-7 holds a message for it. The target
crew-0 is connected to the post, and engine-7 has not met it. --control pings the target first.
"""

import signal

from lib_certified_store import IS_CONTROL, run_case, start_cellular_fleet, wait_until


def run_scenario(fleet):
    post, sender, removed_node = start_cellular_fleet(fleet)
    target = fleet.nodes[1]
    post.wait_for_peers(target)
    removed_node.stop_daemon(signal.SIGKILL)
    sender.post_message(removed_node.name, "orders", b"order")
    fleet.revoke_node(removed_node, sender)
    if IS_CONTROL:
        sender.wait_for_peers(target)

    def try_redirect():
        result = sender.run_cli("bulk", "redirect", removed_node.name, target.name)
        print((result.stdout + result.stderr).strip())
        return result.returncode == 0

    if not wait_until(try_redirect, 10, 2):
        return ["every redirect in 10 s failed, although the target is connected to the post"]
    return [] if wait_until(lambda: target.get_bulk_counts()["inbox"] == 1, 10) else ["the message did not arrive"]


run_case(run_scenario)
