#!/usr/bin/env python3
"""Promise (docs/bulk.md: "If a spare, which has never exchanged a message with this node, takes the name of one that
is removed, the name keeps its messages").

The post lists engine-7 and a spare that has never been switched on. It once posted an order to every peer, and the
spare's copy was purged. The spare then replaces engine-7. The confirmed backlog for engine-7 is never sent, its unread
messages are not returned, and `kestrel wait engine-7 --bulk` exits with 0. --control never posts to the spare.
"""

import shutil
import signal

from lib.load import wait_until
from lib_operator import IS_CONTROL, Host, create_pair, require, run_case, start_hosts

MESSAGE_COUNT = 5


def run_scenario():
    post, engine = create_pair()
    spare = Host("spare", 9)
    post.add_peer(spare, {"mesh": "10.100.0.9"})
    for host in (engine, post):
        host.start_daemon()
    if not IS_CONTROL:
        post.post_message("spare", "orders", b"order to every peer")
        result = post.run_cli("bulk", "purge", "spare", "--state", "any", "--force")
        require(result.returncode == 0, result.stderr)
    post.restart_daemon()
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
    print(
        f"wait engine-7 --bulk: {wait_status}; state: {post.get_message_state('engine-7', 'orders', outbound_ids[0])}"
    )
    print("doctor:", post.run_doctor(), "P3:", post.get_promise("P3"))
    print(post.run_cli("bulk", "list").stdout)
    violations = []
    if received_ids != outbound_ids:
        violations.append(f"{len(received_ids)} of {MESSAGE_COUNT} confirmed messages reached engine-7")
    if read_ids != inbound_ids:
        violations.append(f"{len(read_ids)} of {MESSAGE_COUNT} delivered messages from engine-7 could be read")
    return violations


run_case(run_scenario)
