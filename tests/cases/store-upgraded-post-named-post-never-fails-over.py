#!/usr/bin/env python3
"""A post that has the name `post` only in its certificate is one of the role's posts (docs/bulk.md, S19).

Under the release in PREVIOUS_BIN_DIRECTORY, engine-7 sends one message to the post named `post`, which reads it. All
nodes are upgraded without a backlog. When that post dies, post-2 must get a new message for `post`. With --rename, no
upgrade happens: the message goes to post-1, which is then renamed `post`. --control leaves out the first message.
"""

import os
import signal
import sys
import time

from lib_certified_store import IS_CONTROL, require, run_case

IS_RENAMED, LIFETIME_S = "--rename" in sys.argv, 40


def check_failover(fleet):
    current_directory = os.environ["BIN_DIRECTORY"]
    if not IS_RENAMED:
        os.environ["BIN_DIRECTORY"] = os.environ["PREVIOUS_BIN_DIRECTORY"]
    first_post, second_post = (
        fleet.add_node("post-1" if IS_RENAMED else "post", "post"),
        fleet.add_node("post-2", "post"),
    )
    sender = fleet.add_node("engine-7", lifetime_s=LIFETIME_S)
    for node in fleet.nodes:
        node.start_daemon()
    sender.wait_for_peers(first_post, second_post)
    if not IS_CONTROL:
        sender.post_message(first_post.name, "logs", b"first")
        require(first_post.drain_inbox(sender.name, "logs", 5, 1), "the first delivery")
    time.sleep(3)
    require(not any(sender.get_bulk_counts().values()), "the sender has a backlog")
    os.environ["BIN_DIRECTORY"] = current_directory
    first_post.name = "post"
    if IS_RENAMED:
        first_post.sign_certificate()
    for node in fleet.nodes:
        node.stop_daemon()
    for node in fleet.nodes:
        node.start_daemon()
    sender.wait_for_peers(first_post, second_post)
    time.sleep(3)
    first_post.stop_daemon(signal.SIGKILL)
    sender.post_message("post", "logs", b"second")
    if not second_post.drain_inbox(sender.name, "logs", LIFETIME_S + 2, 1):
        return [f"post-2 got no message, and the sender has {sender.get_bulk_counts()}"]
    return []


run_case(check_failover)
