#!/usr/bin/env python3
"""Promise (docs/bulk.md): a confirmed message arrives or is reported as expired, and a repeated key stores a message
again that was lost to disk damage.

Fault: one flipped bit destroys the sender's row of a keyed message that never arrived. The status reports the loss,
and the client repeats its post. It gets 200, and nothing is sent. The message had expired and was `stored` again by
a retry. With --expired it was not retried. With --control it was `stored` and had never expired.
"""

import json
import sys
import time

from lib.load import wait_until
from lib_operator import IS_CONTROL, create_pair, flip_size_bit, require, run_case, start_hosts

IS_RETRIED = not IS_CONTROL and "--expired" not in sys.argv
MESSAGE_BYTES = 12345


def run_scenario():
    post, engine = create_pair()
    engine.config["bulk"]["lifetime_s"] = 600 if IS_CONTROL else 2

    def post_keyed():
        headers = {"Idempotency-Key": "report-1"}
        status, body, _ = engine.send_request("POST", "/v1/outbox/post-1/logs", bytes(MESSAGE_BYTES), headers)
        require(status < 300, f"POST returned {status}")
        return status, json.loads(body)["id"]

    engine.start_daemon()
    _, message_id = post_keyed()
    if not IS_CONTROL:
        require(wait_until(lambda: engine.get_bulk_counts()["expired"] == 1, 10), "the expiry")
        start_hosts(post)
        time.sleep(2)
        post.stop_daemon()
        engine.config["bulk"]["lifetime_s"] = 600
        require(engine.reload_daemon(), "the reload")
    if IS_RETRIED:
        require(engine.run_cli("bulk", "retry").returncode == 0, "the retry")
    print("before the damage:", engine.get_message_state("post-1", "logs", message_id))
    engine.stop_daemon()
    flip_size_bit(engine.state_directory / "bulk/store.db", MESSAGE_BYTES)
    engine.start_daemon()
    engine.run_cli("bulk", "list", "--state", "any")
    require(wait_until(lambda: engine.get_status()["bulk"]["lost_messages"] == 1, 10), "the report of the loss")

    status, repeated_id = post_keyed()
    start_hosts(post)
    if repeated_id in [message[0] for message in post.drain_inbox("engine-7", "logs", 4)]:
        return []
    state = engine.get_message_state("post-1", "logs", repeated_id)
    return [f"the repeated post got {status}, the message never arrived, and its state is {state}"]


run_case(run_scenario)
