#!/usr/bin/env python3
"""A post that returns deletes its copies of messages that were acknowledged elsewhere.

post-1 holds ten unread messages for the role and is cut off, so post-2 gets them. post-1 returns, and the reader of
post-2 then acknowledges all ten. post-1 must delete its copies within 40 s. --control lets post-1 return after the
acknowledgements.
"""

import time

from lib_certified_store import IS_CONTROL, run_case, wait_until
from lib_operator import require

MESSAGE_COUNT, TIMEOUT_S = 10, 40


def run_scenario(fleet):
    engine = fleet.add_node("engine-7")
    first_post, second_post = fleet.add_node("post-1", "post"), fleet.add_node("post-2", "post")
    first_post.start_daemon()
    engine.start_daemon()
    engine.wait_for_peers(first_post)
    for index in range(MESSAGE_COUNT):
        engine.post_message("post", "logs", b"%d" % index)
    require(wait_until(lambda: engine.get_bulk_counts()["delivered"] == MESSAGE_COUNT, 20), "no delivery")
    second_post.start_daemon()
    engine.wait_for_peers(second_post)
    first_post.set_link_state(False)
    require(wait_until(lambda: second_post.get_bulk_counts()["inbox"] == MESSAGE_COUNT, 30), "no change of the post")
    if not IS_CONTROL:
        first_post.set_link_state(True)
        engine.wait_for_peers(first_post)
        time.sleep(5)
    require(len(second_post.drain_inbox(engine.name, "logs")) == MESSAGE_COUNT, "post-2 did not get every message")
    require(wait_until(lambda: not any(engine.get_bulk_counts().values()), 10), "the sender still holds messages")
    first_post.set_link_state(True)
    engine.wait_for_peers(first_post)
    if wait_until(lambda: first_post.get_bulk_counts()["inbox"] == 0, TIMEOUT_S, 0.5):
        return []
    messages = first_post.drain_inbox(engine.name, "logs")
    unmarked_count = sum("Kestrel-Possible-Repeat" not in headers for _, _, headers in messages)
    return [f"after {TIMEOUT_S} s, post-1 returned {len(messages)} acknowledged messages, {unmarked_count} unmarked"]


run_case(run_scenario)
