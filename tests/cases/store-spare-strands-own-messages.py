#!/usr/bin/env python3
"""Promise (docs/bulk.md): "A peer's messages follow its public key when it is renamed."

The post has confirmed orders for engine-9, which is out of range and has not yet exchanged a message. engine-7 is
retired, with one message that expired earlier, and engine-9 takes its name. The orders are never sent.
With --control the retired peer has no expired message.
"""

import shutil

from lib.load import wait_until
from lib_operator import IS_CONTROL, Host, create_pair, require, run_case, start_hosts

MESSAGE_COUNT = 5


def run_scenario():
    post, engine = create_pair()
    successor = Host("engine-9", 9)
    post.add_peer(successor, {"mesh": "10.100.0.9"})
    post.config["bulk"]["lifetime_s"] = 3
    for host in (engine, post):
        host.start_daemon()
    post.post_message("engine-7", "orders", b"read")
    require(len(engine.drain_inbox("post-1", "orders", 2)) == 1, "the first delivery")
    engine.stop_daemon()
    if not IS_CONTROL:
        post.post_message("engine-7", "orders", b"expired")
        require(wait_until(lambda: post.get_bulk_counts()["expired"] == 1, 10), "the expiry")
    post.config["bulk"]["lifetime_s"] = 600
    require(post.reload_daemon(), "the reload of the lifetime")
    ids = [post.post_message("engine-9", "orders", b"order") for _ in range(MESSAGE_COUNT)]

    shutil.rmtree(engine.state_directory / "bulk")
    shutil.copy(successor.directory / "private.key", engine.directory / "private.key")
    post.config["peer"] = [{**post.config["peer"][0], "public_key": successor.public_key}]
    require(post.reload_daemon(), "the reload of the names")
    start_hosts(engine)
    wait_status = post.run_cli("wait", "engine-7", "--bulk", "--timeout", "10").returncode
    read_ids = [message[0] for message in engine.drain_inbox("post-1", "orders", 4)]
    print(post.run_cli("bulk", "list").stdout)
    if read_ids == ids:
        return []
    return [f"{len(read_ids)} of {MESSAGE_COUNT} confirmed messages arrived, and wait exited with {wait_status}"]


run_case(run_scenario)
