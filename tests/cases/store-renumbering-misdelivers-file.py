#!/usr/bin/env python3
"""If a renamed peer's old name goes to another peer, its files wait until their directory is renamed.

The post queues a file for the absent engine-8. Two vehicles in use are renumbered by new certificates: engine-8 becomes
engine-9, and engine-7 becomes engine-8. The former engine-7 returns first, and must not get the file, which must stay
in the outbox. --control lets the other vehicle return first.
"""

import time

from lib_certified_store import IS_CONTROL, run_case
from lib_operator import require


def run_scenario(fleet):
    post = fleet.add_node("post-1", "post")
    other_node, addressee = fleet.add_node("engine-7"), fleet.add_node("engine-8")
    post.start_daemon()
    for node in (other_node, addressee):
        node.start_daemon()
        post.wait_for_peers(node)
        post.post_message(node.name, "orders", b"earlier")
        require(node.drain_inbox(post.name, "orders", 10, 1), f"{node.name} got no message")
        node.stop_daemon()
    post.post_message(addressee.name, "orders", b"order")
    post.add_outbox_file(addressee.name, "orders.pdf", b"order")
    time.sleep(2)
    other_node.name, addressee.name = "engine-8", "engine-9"
    for node in (addressee, other_node) if IS_CONTROL else (other_node, addressee):
        node.sign_certificate()
        node.start_daemon()
        node.wait_for_peers(post)
        time.sleep(5)
    require(addressee.drain_inbox(post.name, "orders", 10, 1), "the message did not follow its addressee's key")
    violations = []
    if other_node.list_inbox_files(post.name):
        violations.append("the former engine-7 got the file for the former engine-8")
    if not (post.outbox_directory / "engine-8/orders.pdf").exists() and not addressee.list_inbox_files(post.name):
        violations.append("the file has left the outbox, and its addressee does not have it")
    return violations


run_case(run_scenario)
