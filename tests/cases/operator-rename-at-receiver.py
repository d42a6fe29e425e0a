#!/usr/bin/env python3
"""Promise: a message arrives exactly once, and a reload may change peers.

Fault: the receiver reloads with a new `name` for the same public key. Unread messages are then readable under both
names, so a reader that empties every stream of GET /v1/bulk/streams gets them twice. --control keeps the name.
"""

from lib.load import wait_until
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    start_hosts(post, engine)
    ids = [engine.post_message("post-1", "logs", b"%d" % index) for index in range(10)]
    require(wait_until(lambda: post.get_bulk_counts()["inbox"] == 10, 10), "10 messages did not arrive")
    if not IS_CONTROL:
        post.config["peer"][0]["name"] = "engine-seven"
    if not post.reload_daemon():
        print("the rename was refused")
    received = []
    for name in ("engine-7", "engine-seven"):
        received += [message[0] for message in post.drain_inbox(name, "logs", 6)]
    print(f"posted={len(ids)} read and acknowledged={len(received)} distinct={len(set(received))}")
    return [] if received == ids else [f"{len(received) - len(set(received))} ids were returned after their DELETE"]


run_case(run_scenario)
