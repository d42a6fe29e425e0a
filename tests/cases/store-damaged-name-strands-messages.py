#!/usr/bin/env python3
"""Promise (CHANGELOG.md: "A flipped bit in the log or in a row costs only its own message, and both ends report it").

The post has renamed engine-7 to engine-17, and holds confirmed messages for it. One bit flips in that peer's row of
peer_names. After the repair no message is sent, none counts as lost, and `kestrel wait engine-17 --bulk` exits with 0.
--control leaves the bit intact.
"""

import base64

from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts

MESSAGE_COUNT = 5


def run_scenario():
    post, engine = create_pair()
    post.start_daemon()
    post.post_message("engine-7", "status", b"before the rename")
    post.config["peer"][0]["name"] = "engine-17"
    require(post.reload_daemon(), "reload of the post")
    confirmed_ids = [post.post_message("engine-17", "orders", b"order") for _ in range(MESSAGE_COUNT)]
    post.stop_daemon()

    database_path = post.state_directory / "bulk/store.db"
    contents = bytearray(database_path.read_bytes())
    offset = contents.index(b"engine-7engine-17" + base64.b64decode(engine.public_key))
    contents[offset + 20] ^= 0 if IS_CONTROL else 1
    database_path.write_bytes(contents)

    start_hosts(post, engine)
    wait_status = post.run_cli("wait", "engine-17", "--bulk", "--timeout", "10").returncode
    received_ids = [message[0] for message in engine.drain_inbox("post-1", "orders", 5)]
    print(f"wait engine-17 --bulk: {wait_status}; lost_messages: {post.get_status()['bulk']['lost_messages']}")
    print(post.get_promise("P3"), post.run_cli("bulk", "list").stdout, sep="\n")
    if received_ids == confirmed_ids:
        return []
    return [f"{len(received_ids)} of {MESSAGE_COUNT} intact messages arrived"]


run_case(run_scenario)
