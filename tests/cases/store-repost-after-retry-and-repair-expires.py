#!/usr/bin/env python3
"""Promise (docs/bulk.md): a repeated key stores nothing unless its message was purged or lost, and an acknowledged
message is not reported as expired.

Five keyed messages expire, and after a restart they are retried, read and acknowledged. One flipped bit then costs the
sender a sixth message of that run. The client repeats its posts while the receiver is away. The five are stored again,
expire, and are counted as expired for the reader. With --control no bit is flipped.
"""

import json
import time

from lib.load import wait_until
from lib_operator import IS_CONTROL, create_pair, flip_size_bit, require, run_case, start_hosts

MESSAGE_COUNT = 5
MESSAGE_BYTES = 12345


def run_scenario():
    post, engine = create_pair()
    engine.config["bulk"]["lifetime_s"] = 4

    def post_keyed(index):
        headers = {"Idempotency-Key": f"key-{index}"}
        status, body, _ = engine.send_request("POST", "/v1/outbox/post-1/logs", b"%d" % index, headers)
        require(status < 300, f"POST returned {status}")
        return json.loads(body)["id"]

    engine.start_daemon()
    ids = [post_keyed(index) for index in range(MESSAGE_COUNT)]
    engine.post_message("post-1", "logs", bytes(MESSAGE_BYTES))
    require(wait_until(lambda: engine.get_bulk_counts()["expired"] == MESSAGE_COUNT + 1, 10), "the expiry")
    engine.stop_daemon()
    start_hosts(post, engine)
    for message_id in ids:
        require(engine.run_cli("bulk", "retry", "post-1", "logs", "--id", message_id).returncode == 0, "the retry")
    require([message[0] for message in post.drain_inbox("engine-7", "logs", 2)] == ids, "the delivery")
    post.stop_daemon()
    engine.stop_daemon()
    if not IS_CONTROL:
        flip_size_bit(engine.state_directory / "bulk/store.db", MESSAGE_BYTES)
    engine.start_daemon()
    engine.run_cli("bulk", "list", "--state", "any")
    require(IS_CONTROL or wait_until(lambda: engine.get_status()["bulk"]["lost_messages"] == 1, 10), "the repair")

    require([post_keyed(index) for index in range(MESSAGE_COUNT)] == ids, "a repeated key got another id")
    time.sleep(5)
    start_hosts(post)
    post_keyed(MESSAGE_COUNT)
    (_, _, headers), *_ = post.drain_inbox("engine-7", "logs", 3)
    states = [engine.get_message_state("post-1", "logs", message_id).get("state") for message_id in ids]
    count = headers.get("Kestrel-Expired-Count")
    return [f"the acknowledged messages are {states}, and Kestrel-Expired-Count is {count}"] * ("expired" in states)


run_case(run_scenario)
