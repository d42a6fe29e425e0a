#!/usr/bin/env python3
"""A peer's messages and outbox files stay with its name when its key changes.

A vehicle is renamed from engine-7 to engine-17, and a new vehicle becomes engine-7. The post has met both under those
names. Later engine-7 is destroyed and revoked while a message and a file wait for it, and a spare with a new key is
signed as engine-7, as docs/membership.md describes. The spare must get both.
--control gives the first vehicle the name engine-6 in place of engine-7.
"""

import signal

from lib_certified_store import IS_CONTROL, require, run_case, wait_until

LIFETIME_S = 15


def run_scenario(fleet):
    post = fleet.add_node("post-1", "post", lifetime_s=LIFETIME_S)
    renamed_node = fleet.add_node("engine-6" if IS_CONTROL else "engine-7")
    renamed_node.name = "engine-17"
    renamed_node.sign_certificate()
    receiver = fleet.add_node("engine-7")
    for node in (post, renamed_node, receiver):
        node.start_daemon()
    post.wait_for_peers(renamed_node, receiver)
    post.add_outbox_file(receiver.name, "first.txt", b"first")
    require(wait_until(lambda: receiver.list_inbox_files(post.name), 10), "first.txt did not reach engine-7")

    receiver.stop_daemon(signal.SIGKILL)
    receiver.wipe_disk()
    message_id = post.post_message(receiver.name, "orders", b"order")
    post.add_outbox_file(receiver.name, "map.txt", b"map")
    fleet.revoke_node(receiver, post)
    receiver.generate_key()
    receiver.sign_certificate()
    receiver.start_daemon()
    post.wait_for_peers(receiver)

    violations = []
    if not wait_until(lambda: receiver.get_bulk_counts()["inbox"] == 1, LIFETIME_S + 2, 0.5):
        rows = [(row["peer"], row["id"], row["state"]) for row in post.get_json("/v1/bulk/messages")["messages"]]
        violations.append(f"the connected spare lacks message {message_id}; the post lists {rows}")
    if not wait_until(lambda: "map.txt" in receiver.list_inbox_files(post.name), 5):
        violations.append(f"the connected spare lacks map.txt; the post reports {post.get_json('/v1/files')['peers']}")
    return violations


run_case(run_scenario)
