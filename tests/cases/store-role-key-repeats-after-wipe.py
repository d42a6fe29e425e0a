#!/usr/bin/env python3
"""A key that a wiped sender repeats is discarded, and at most one copy lacks the repeat mark.

post-1's reader acknowledges five keyed messages for the role. The sender's store is wiped, and its client posts them
again with their keys. post-2 answers first this time. Each message must be discarded or marked. --control lets post-1
answer first.
"""

import time

from lib_certified_store import IS_CONTROL, run_case, wait_until
from lib_operator import require

MESSAGE_COUNT = 5


def post_messages(engine):
    for index in range(MESSAGE_COUNT):
        engine.post_message("post", "logs", b"%d" % index, f"key-{index}")


def run_scenario(fleet):
    engine = fleet.add_node("engine-7")
    posts = [fleet.add_node("post-1", "post"), fleet.add_node("post-2", "post")]
    engine.start_daemon()
    posts[0].start_daemon()
    engine.wait_for_peers(posts[0])
    post_messages(engine)
    messages = posts[0].drain_inbox(engine.name, "logs", 10, MESSAGE_COUNT)
    require(len(messages) == MESSAGE_COUNT, "post-1 did not get every message")
    posts[1].start_daemon()
    engine.wait_for_peers(*posts)
    time.sleep(2)
    engine.stop_daemon()
    engine.wipe_disk()
    later_post = posts[1] if IS_CONTROL else posts[0]
    later_post.set_link_state(False)
    engine.start_daemon()
    post_messages(engine)
    require(wait_until(lambda: engine.get_bulk_counts()["stored"] == 0, 30), "no delivery after the wipe")
    later_post.set_link_state(True)
    for post in posts:
        messages += post.drain_inbox(engine.name, "logs")
    for _, payload, headers in messages:
        print(payload, [name for name in headers if name.startswith("Kestrel-") and name != "Kestrel-Message-Id"])
    payloads = [payload for _, payload, headers in messages if "Kestrel-Possible-Repeat" not in headers]
    repeat_count = len(payloads) - len(set(payloads))
    return [f"{repeat_count} of {MESSAGE_COUNT} keys were read twice without a repeat mark"] if repeat_count else []


run_case(run_scenario)
