#!/usr/bin/env python3
"""Messages that are posted to one name arrive exactly once and in order.

The fleet's only post is named `post` and is found by its certificate. The vehicle confirms 40 keyed messages to `post`
before their first contact. After it, the client repeats the last request, and posts one more message. --control lets
the two nodes meet before the first message.
"""

import os

from lib_certified_store import IS_CONTROL, run_case

MESSAGE_COUNT = 40


def run_scenario(fleet):
    engine, post = fleet.add_node("engine-7"), fleet.add_node("post", "post")
    engine.limit_rate(2000)
    engine.start_daemon()
    if IS_CONTROL:
        post.start_daemon()
        engine.wait_for_peers(post)
        post.stop_daemon()
    payloads = [b"%03d" % index + os.urandom(20_000) for index in range(MESSAGE_COUNT + 1)]
    ids = [engine.post_message("post", "logs", payloads[index], f"key-{index}") for index in range(MESSAGE_COUNT)]
    post.start_daemon()
    engine.wait_for_peers(post)

    violations = []
    last_index = MESSAGE_COUNT - 1
    status, body = engine.try_post_message("post", "logs", payloads[last_index], f"key-{last_index}")
    if (status, body.get("id")) != (200, ids[-1]):
        violations.append(f"the repeated key got status {status} and {body}, expected 200 and id {ids[-1]}")
    engine.post_message("post", "logs", payloads[-1], f"key-{MESSAGE_COUNT}")
    status, body, _ = engine.send_request("GET", f"/v1/outbox/post/logs/{ids[-1]}")
    if status != 200:
        violations.append(f"the state of a confirmed message is status {status}: {body}")
    messages = post.drain_inbox(engine.name, "logs", 5)
    indexes = [int(payload[:3]) for _, payload, _ in messages]
    if indexes != list(range(MESSAGE_COUNT + 1)):
        marked_count = sum("Kestrel-Possible-Repeat" in headers for _, _, headers in messages)
        violations.append(f"the reader got {indexes}, of which {marked_count} are marked as possible repeats")
    return violations


run_case(run_scenario)
