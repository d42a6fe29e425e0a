#!/usr/bin/env python3
"""Promise (src/bulk/settings.hpp: messages "stay with its name when the key changes").

The post has the peers engine-7 and spare. The node of engine-7 fails, and the spare node takes its name and address
with its own key. The post's confirmed backlog for engine-7 is never sent, and its unread messages from engine-7 cannot
be read. --control never lists the spare as a peer of the post.
"""

import shutil
import signal

from lib.load import wait_until
from lib_operator import IS_CONTROL, Host, create_pair, require, run_case, start_hosts

MESSAGE_COUNT = 5


def run_scenario():
    post, engine = create_pair()
    spare = Host("spare", 9)
    if not IS_CONTROL:
        post.add_peer(spare, {"mesh": "10.100.0.9"})
    for host in (engine, post):
        host.start_daemon()
    inbound_ids = [engine.post_message("post-1", "logs", b"log") for _ in range(MESSAGE_COUNT)]
    require(wait_until(lambda: post.get_bulk_counts()["inbox"] == MESSAGE_COUNT, 10), "delivery to the post")
    engine.stop_daemon(signal.SIGKILL)
    outbound_ids = [post.post_message("engine-7", "orders", b"order") for _ in range(MESSAGE_COUNT)]

    # The spare node has an empty store and its own key.
    shutil.rmtree(engine.state_directory / "bulk")
    shutil.copy(spare.directory / "private.key", engine.directory / "private.key")
    post.config["peer"] = [{**post.config["peer"][0], "public_key": spare.public_key}]
    require(post.reload_daemon(), "reload of the post")
    start_hosts(engine)
    post.wait_for_peers()

    wait_status = post.run_cli("wait", "engine-7", "--bulk", "--timeout", "10").returncode
    received_ids = [message[0] for message in engine.drain_inbox("post-1", "orders", 5)]
    read_ids = [message[0] for message in post.drain_inbox("engine-7", "logs", 3)]
    print(f"wait --bulk: {wait_status}; state: {post.get_message_state('engine-7', 'orders', outbound_ids[0])}")
    print("doctor:", post.run_doctor(), "P3:", post.get_promise("P3"))
    print(post.run_cli("bulk", "list", "--state", "any").stdout)
    print("GET engine-7~1:", post.send_request("GET", "/v1/inbox/engine-7~1/logs")[:2])
    violations = []
    if received_ids != outbound_ids:
        violations.append(f"{len(received_ids)} of {MESSAGE_COUNT} confirmed messages reached engine-7")
    if read_ids != inbound_ids:
        violations.append(f"{len(read_ids)} of {MESSAGE_COUNT} delivered messages from engine-7 could be read")
    return violations


run_case(run_scenario)
