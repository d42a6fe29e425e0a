#!/usr/bin/env python3
"""The inbox returns a stored message at once, and DELETE answers once it is on stable storage.

A lost vehicle has delivered 200 messages, and is then revoked. The post's reader must get and acknowledge all of them
within 30 s. --control leaves the revocation out.
"""

import time

from lib_certified_store import IS_CONTROL, run_case, wait_until
from lib_operator import require

MESSAGE_COUNT, READ_TIMEOUT_S = 200, 30


def run_scenario(fleet):
    engine, post = fleet.add_node("engine-7"), fleet.add_node("post-1", "post")
    post.start_daemon()
    engine.start_daemon()
    engine.wait_for_peers(post)
    for index in range(MESSAGE_COUNT):
        engine.post_message(post.name, "logs", b"%d" % index)
    require(wait_until(lambda: post.get_bulk_counts()["inbox"] == MESSAGE_COUNT, 20), "the messages did not arrive")
    engine.stop_daemon()
    if not IS_CONTROL:
        fleet.revoke_node(engine, post)
    time.sleep(1)
    start_time, read_count = time.monotonic(), 0
    while read_count < MESSAGE_COUNT and time.monotonic() - start_time < READ_TIMEOUT_S:
        read_count += len(post.drain_inbox(engine.name, "logs", 0, 1))
    result = f"the reader got {read_count} of {MESSAGE_COUNT} stored messages in {time.monotonic() - start_time:.1f} s"
    print(result)
    return [] if read_count == MESSAGE_COUNT else [result]


run_case(run_scenario)
