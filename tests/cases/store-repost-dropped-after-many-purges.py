#!/usr/bin/env python3
"""Promise (docs/bulk.md, Idempotency keys): a repeated key "stores nothing unless that message has been purged".

Fault: none. During an outage, every second one of 140 keyed messages is purged by its id. The client repeats those 70
posts. Each gets 200, but the oldest 6 are not stored and never arrive. --control uses 120 messages.
"""

import json

from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts

MESSAGE_COUNT = 120 if IS_CONTROL else 140


def run_scenario():
    post, engine = create_pair()
    engine.start_daemon()

    def post_keyed(index):
        headers = {"Idempotency-Key": f"key-{index}"}
        status, body, _ = engine.send_request("POST", "/v1/outbox/post-1/logs", b"%d" % index, headers)
        return json.loads(body)["id"] if status < 300 else None

    ids = [post_keyed(index) for index in range(MESSAGE_COUNT)]
    for message_id in ids[::2]:
        result = engine.run_cli(
            "--json", "bulk", "purge", "post-1", "logs", "--force", "--state", "any", "--id", message_id
        )
        require(result.returncode == 0 and json.loads(result.stdout)["count"] == 1, f"purge: {result}")
    confirmed = {index for index in range(0, MESSAGE_COUNT, 2) if post_keyed(index)}
    start_hosts(post)
    wait_status = engine.run_cli("wait", "post-1", "--bulk").returncode
    missing = confirmed - {int(item[1]) for item in post.drain_inbox("engine-7", "logs", 3)}
    return [f"posts {sorted(missing)} got 200 and never arrived; `wait --bulk`: {wait_status}"] if missing else []


run_case(run_scenario)
