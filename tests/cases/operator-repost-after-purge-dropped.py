#!/usr/bin/env python3
"""Promise (docs/bulk.md, Disk failures: for a damaged payload, "Purge it, and post it again").

One bit of an outbox payload flips. The operator follows the remedy, and the client repeats its post, with the same
Idempotency-Key. It gets 200, nothing is stored, `kestrel wait --bulk` exits with 0, and the message never arrives. A
refused post counts as a pass. --control posts without a key.
"""

import json
import os
import time

from lib.load import wait_until
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    engine.start_daemon()
    payload = os.urandom(100_000)
    request = ("POST", "/v1/outbox/post-1/logs", payload, {} if IS_CONTROL else {"Idempotency-Key": "log-17"})
    message_id = json.loads(engine.send_request(*request)[1])["id"]
    engine.stop_daemon()
    with open(engine.state_directory / "bulk/payloads", "r+b") as payload_file:
        payload_file.write(bytes([payload[0] ^ 1]))
    start_hosts(post, engine)
    require(wait_until(lambda: engine.get_message_state("post-1", "logs", message_id).get("damaged"), 20), "no damage")
    time.sleep(3)
    require(json.loads(engine.run_cli("--json", "bulk", "purge").stdout)["count"] == 1, "nothing was purged")
    status, body, _ = engine.send_request(*request)
    exit_status = engine.run_cli("wait", "--bulk").returncode
    if status >= 400 or [item[1] for item in post.drain_inbox("engine-7", "logs", 5)] == [payload]:
        return []
    return [f"the second post got {status} {body}, `wait --bulk` exited with {exit_status}, and nothing arrived"]


run_case(run_scenario)
