#!/usr/bin/env python3
"""When the carrier has stored nothing for 30 s, another post gets the messages for the role.

The store of post-1 is full. The sender posts one message each second, and post-2 starts 4 s after the first one has
expired. post-2 must get messages within 45 s. --control uses a lifetime in which no message expires.
"""

import time

from lib_certified_store import IS_CONTROL, run_case
from lib_operator import require

LIFETIME_S, FAILOVER_TIMEOUT_S, MESSAGE_BYTES = 20, 45, 20_000


def run_scenario(fleet):
    engine = fleet.add_node("engine-7", lifetime_s=600 if IS_CONTROL else LIFETIME_S)
    first_post, second_post = fleet.add_node("post-1", "post", max_bytes=200_000), fleet.add_node("post-2", "post")
    first_post.start_daemon()
    engine.start_daemon()
    engine.wait_for_peers(first_post)
    for _ in range(8):
        engine.post_message("post", "logs", bytes(MESSAGE_BYTES))
    time.sleep(2)
    stored_count = first_post.get_bulk_counts()["inbox"]
    require(0 < stored_count < 8, f"post-1 stored {stored_count} of 8 messages")
    start_time, accepted_count = time.monotonic(), 8
    while (elapsed_s := time.monotonic() - start_time) < LIFETIME_S + 4 + FAILOVER_TIMEOUT_S:
        accepted_count += engine.try_post_message("post", "logs", bytes(MESSAGE_BYTES))[0] == 201
        if elapsed_s >= LIFETIME_S + 4 and second_post.process is None:
            second_post.start_daemon()
            engine.wait_for_peers(second_post)
        if second_post.process and second_post.get_bulk_counts()["inbox"] > 0:
            print(f"post-2 got messages {elapsed_s:.0f} s after post-1 stored its last one")
            return []
        time.sleep(1)
    require(first_post.get_bulk_counts()["inbox"] == stored_count, "post-1 stored further messages")
    return [
        f"post-1 stored nothing for {elapsed_s:.0f} s, and the connected post-2 got no message; "
        f"the sender confirmed {accepted_count} and reports {engine.get_bulk_counts()}"
    ]


run_case(run_scenario)
