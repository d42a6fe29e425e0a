#!/usr/bin/env python3
"""Retried messages arrive, with up to 1,024 unfinished epochs for each peer.

Out of range, a sender confirms two rounds of messages on 520 streams to post-1 and 520 streams to the role. They
expire, the daemon restarts, and the operator retries them. They must arrive within 45 s of the post's return.
--control uses 500 streams of each kind.
"""

from concurrent.futures import ThreadPoolExecutor

from lib_certified_store import IS_CONTROL, run_case, wait_until
from lib_operator import require

STREAM_COUNT, ROUND_COUNT, TIMEOUT_S = 500 if IS_CONTROL else 520, 2, 45


def run_scenario(fleet):
    engine, post = fleet.add_node("engine-7", lifetime_s=5), fleet.add_node("post-1", "post")
    post.start_daemon()
    engine.start_daemon()
    engine.wait_for_peers(post)
    engine.post_message("post", "first", b"first")
    require(post.drain_inbox(engine.name, "first", 5, 1), "the first message did not arrive")
    require(wait_until(lambda: not any(engine.get_bulk_counts().values()), 10), "the first message is not acknowledged")
    post.stop_daemon()
    addresses = [(peer, f"{peer}-sensor-{index}") for peer in (post.name, "post") for index in range(STREAM_COUNT)]
    engine.stop_daemon()
    engine.start_daemon()
    with ThreadPoolExecutor(16) as executor:
        for _ in range(ROUND_COUNT):
            list(executor.map(lambda address: engine.post_message(*address, b"reading"), addresses))
    message_count = ROUND_COUNT * len(addresses)
    require(wait_until(lambda: engine.get_bulk_counts()["expired"] == message_count, 20), "no expiry")
    engine.stop_daemon()
    engine.config["bulk"]["lifetime_s"] = 600
    engine.start_daemon()
    result = engine.run_cli("bulk", "retry")
    require(engine.get_bulk_counts()["stored"] == message_count, f"the retry failed: {result}")
    post.start_daemon()
    engine.wait_for_peers(post)
    if wait_until(lambda: post.get_bulk_counts()["inbox"] == message_count, TIMEOUT_S, 0.5):
        return []
    bulk_status = post.get_json("/v1/status")["bulk"]
    return [
        f"{bulk_status['usage']['inbox']['count']} of {message_count} confirmed messages arrived in {TIMEOUT_S} s; "
        f"the post reset the session {bulk_status['counters']['session_resets']} times"
    ]


run_case(run_scenario)
