#!/usr/bin/env python3
"""Promise (docs/bulk.md, States): "A peer's messages follow its public key when it is renamed."

Fault: none. The post removes the retired peer engine-1, for which it still holds one expired message. Later it renames
engine-7 to engine-1, with the same key. That node's confirmed backlog is never sent.
--control purges the expired message before the rename.
"""

import time

from lib_operator import IS_CONTROL, Host, create_pair, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    post.add_peer(Host("engine-1", 9), {"mesh": "10.100.0.9"})
    post.config["bulk"]["lifetime_s"] = 1
    post.start_daemon()
    post.post_message("engine-1", "old", b"obsolete")
    time.sleep(3)
    require(post.get_bulk_counts()["expired"] == 1, "the message did not expire")
    if IS_CONTROL:
        require(post.run_cli("bulk", "purge").returncode == 0, "purge")
    post.config["peer"].pop()
    post.config["bulk"]["lifetime_s"] = 600
    post.restart_daemon()
    ids = [post.post_message("engine-7", "orders", b"order") for _ in range(5)]
    post.config["peer"][0]["name"] = "engine-1"
    require(post.reload_daemon(), "reload of the post")
    start_hosts(engine)
    received_ids = [message[0] for message in engine.drain_inbox("post-1", "orders", 5)]
    print(post.run_cli("bulk", "list", "--state", "any").stdout)
    return [] if received_ids == ids else [f"{len(received_ids)} of {len(ids)} confirmed messages arrived"]


run_case(run_scenario)
