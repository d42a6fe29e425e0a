#!/usr/bin/env python3
"""Promise (docs/bulk.md): a post gets the messages for the role `post` in order.

The first message is acknowledged at post-1, and the second at post-2. The sender then returns with a backup that still
holds the first. post-2 must not get it after the second. --control restarts the sender without the backup.
"""

import shutil

from lib.load import wait_until
from lib_operator import IS_CONTROL, Host, connect_hosts, require, run_case, start_hosts


def read_payloads(post, timeout_s):
    return [payload for _, payload, _ in post.drain_inbox("engine-7", "logs", timeout_s, max_count=1)]


def run_scenario():
    engine, posts = Host("engine-7", 7), [Host("post-1", 1), Host("post-2", 2)]
    for post in posts:
        link, subnet = f"mesh{post.index}", f"10.10{post.index}.0"
        connect_hosts(engine, post, link, subnet)
        for host, peer in ((post, engine), (engine, post)):
            host.add_link(link)
            host.add_peer(peer, {link: f"{subnet}.{peer.index}"})
        post.config["node"]["role"] = engine.config["peer"][-1]["role"] = "post"
    engine.start_daemon()
    start_hosts(posts[0])
    message_id = engine.post_message("post", "logs", b"first")
    engine.stop_daemon()
    backup_directory = shutil.copytree(engine.state_directory, engine.directory / "backup")
    engine.start_daemon()
    require(read_payloads(posts[0], 20) == [b"first"], "post-1 did not get the first message")
    is_acknowledged = wait_until(lambda: engine.get_message_state("post", "logs", message_id)["acknowledged"], 20)
    require(is_acknowledged, "the sender did not learn of the acknowledgement")
    posts[0].stop_daemon()
    start_hosts(posts[1])
    engine.post_message("post", "logs", b"second")
    require(read_payloads(posts[1], 20) == [b"second"], "post-2 did not get the second message")
    engine.stop_daemon()
    if not IS_CONTROL:
        shutil.rmtree(engine.state_directory)
        shutil.copytree(backup_directory, engine.state_directory)
    engine.start_daemon()
    return [f"post-2 got {payload} after the second message" for payload in read_payloads(posts[1], 10)]


run_case(run_scenario)
