#!/usr/bin/env python3
"""Once no [[peer]] table has the name `post`, a message for `post` goes to a node with that role.

engine-7 confirms one message for an unreachable [[peer]] named `post`. The operator then removes that table and
reloads, while the certified post-1 is connected. --control leaves out the first message.
"""

from lib_certified_store import IS_CONTROL, run_case


def check_role(fleet):
    sender, post, removed_peer = fleet.add_node("engine-7"), fleet.add_node("post-1", "post"), fleet.add_node("absent")
    prefixes = [f"10.99.0.{removed_peer.index}/32"]
    sender.config["peer"] = [{"name": "post", "public_key": removed_peer.public_key, "allowed_ips": prefixes}]
    sender.start_daemon()
    if not IS_CONTROL:
        sender.post_message("post", "logs", b"first")
    del sender.config["peer"]
    sender.reload_daemon()
    post.start_daemon()
    sender.wait_for_peers(post)
    status, body = sender.try_post_message("post", "logs", b"second")
    if status != 201:
        return [f"the POST for the role returned {status}, expected 201: {body}"]
    payloads = [payload for _, payload, _ in post.drain_inbox(sender.name, "logs", 5)]
    return [] if b"second" in payloads else [f"post-1 got {payloads}, expected the second message"]


run_case(check_role)
