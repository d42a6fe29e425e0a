#!/usr/bin/env python3
"""Promise (docs/api.md, DELETE): an acknowledged message is never returned again.

The post holds one expired message for the removed peer engine-1. While engine-7 is switched off, the post's reader
acknowledges its messages, and the operator renames it to engine-1, with the same key. When it returns, the reader gets
every message again. --control posts no message to the removed peer.
"""

from lib.load import wait_until
from lib_operator import IS_CONTROL, Host, create_pair, require, run_case, start_hosts

MESSAGE_COUNT = 5


def run_scenario():
    post, engine = create_pair()
    post.add_peer(Host("engine-1", 9), {"mesh": "10.100.0.9"})
    post.config["bulk"]["lifetime_s"] = 1
    post.start_daemon()
    if not IS_CONTROL:
        post.post_message("engine-1", "old", b"obsolete")
        require(wait_until(lambda: post.get_bulk_counts()["expired"] == 1, 10), "the message did not expire")
    post.config["peer"].pop()
    post.restart_daemon()
    start_hosts(engine)
    for _ in range(MESSAGE_COUNT):
        engine.post_message("post-1", "logs", b"log")
    require(wait_until(lambda: engine.get_bulk_counts()["delivered"] == MESSAGE_COUNT, 10), "delivery to the post")
    engine.stop_daemon()
    require(len(post.drain_inbox("engine-7", "logs", 1)) == MESSAGE_COUNT, "the first read")
    post.config["peer"][0]["name"] = "engine-1"
    require(post.reload_daemon(), "reload of the post")
    start_hosts(engine)
    repeats = post.drain_inbox("engine-1", "logs", 5)
    print([dict(message[2]) for message in repeats[:1]])
    return [f"{len(repeats)} of {MESSAGE_COUNT} acknowledged messages were returned again"] if repeats else []


run_case(run_scenario)
