#!/usr/bin/env python3
"""A message that arrives again after the loss of a disk has Kestrel-Possible-Repeat.

The reader of post-1 acknowledges five messages while their sender is out of range. post-1 is destroyed, and a spare,
which has been running under the name spare-1, is signed as its spare. Each message that the spare gets must be marked.
--control first starts the spare under its new name.
"""

import signal
import time

from lib_certified_store import IS_CONTROL, run_case, wait_until
from lib_operator import require

MESSAGE_COUNT = 5


def run_scenario(fleet):
    engine, post, spare = fleet.add_node("engine-7"), fleet.add_node("post-1", "post"), fleet.add_node("spare-1")
    post.start_daemon()
    engine.start_daemon()
    engine.wait_for_peers(post)
    if not IS_CONTROL:
        spare.start_daemon()
        engine.wait_for_peers(spare)
        time.sleep(2)
    ids = [engine.post_message(post.name, "logs", b"%d" % index) for index in range(MESSAGE_COUNT)]
    require(wait_until(lambda: engine.get_bulk_counts()["delivered"] == MESSAGE_COUNT, 20), "no delivery")
    engine.set_link_state(False)
    messages = post.drain_inbox(engine.name, "logs", 0)
    require([message[0] for message in messages] == ids, "post-1 did not get every message")
    post.stop_daemon(signal.SIGKILL)
    spare.name, spare.role = post.name, post.role
    spare.sign_certificate("--spare")
    if spare.process:
        spare.stop_daemon()
    spare.start_daemon()
    engine.set_link_state(True)
    require(wait_until(lambda: spare.get_bulk_counts()["inbox"] == MESSAGE_COUNT, 40), "the spare got no messages")
    messages += spare.drain_inbox(engine.name, "logs", 0)
    unmarked_ids = [message_id for message_id, _, headers in messages if "Kestrel-Possible-Repeat" not in headers]
    repeat_count = len(unmarked_ids) - len(set(unmarked_ids))
    return [f"{repeat_count} of {MESSAGE_COUNT} messages were read twice without a mark"] if repeat_count else []


run_case(run_scenario)
