#!/usr/bin/env python3
"""Promise (docs/bulk.md): a repeated key "stores nothing" unless its message was purged or lost, and an acknowledged
message is neither returned again nor reported as expired.

Fault: one flipped bit costs the sender one message of the stream "other". The client repeats its keyed posts of the
stream "logs", which were all read and acknowledged before. They are stored again. The receiver is away for their
lifetime, so they become `expired`, and the reader is told that they expired. With --wipe the receiver returns at once
with an empty store, and they are read again without Kestrel-Possible-Repeat. With --control no bit is flipped.
"""

import json
import shutil
import sys
import time

from lib.load import wait_until
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts

IS_WIPED = "--wipe" in sys.argv
MESSAGE_COUNT = 5
DAMAGED_MESSAGE_BYTES = 12345


def flip_size_bit(database_path):
    """A small row stores its sequence, its payload key and its size in 1, 1 and 2 adjacent bytes."""
    content = bytearray(database_path.read_bytes())
    size_bytes = DAMAGED_MESSAGE_BYTES.to_bytes(2, "big")
    offsets = [
        offset
        for offset in range(len(content) - 4)
        if content[offset] == 2 and content[offset + 2 : offset + 4] == size_bytes
    ]
    require(len(offsets) == 1, f"expected one row with size {DAMAGED_MESSAGE_BYTES}, found offsets {offsets}")
    content[offsets[0] + 3] ^= 1
    database_path.write_bytes(content)


def run_scenario():
    post, engine = create_pair()
    engine.config["bulk"]["lifetime_s"] = 6
    start_hosts(post, engine)

    def post_keyed(index):
        headers = {"Idempotency-Key": f"key-{index}"}
        status, body, _ = engine.send_request("POST", "/v1/outbox/post-1/logs", b"%d" % index, headers)
        require(status < 300, f"POST returned {status}")
        return json.loads(body)["id"]

    ids = [post_keyed(index) for index in range(MESSAGE_COUNT)]
    require(len(post.drain_inbox("engine-7", "logs", 1)) == MESSAGE_COUNT, "the first delivery")
    require(engine.get_message_state("post-1", "logs", ids[-1])["acknowledged"], "the sender's record")
    post.stop_daemon()
    for size in (100, DAMAGED_MESSAGE_BYTES):
        engine.post_message("post-1", "other", bytes(size))
    engine.stop_daemon()
    if not IS_CONTROL:
        flip_size_bit(engine.state_directory / "bulk/store.db")
    engine.start_daemon()
    engine.run_cli("bulk", "list", "--state", "any")
    require(IS_CONTROL or wait_until(lambda: "damaged store" in engine.read_log(), 10), "the repair")
    time.sleep(1)

    require([post_keyed(index) for index in range(MESSAGE_COUNT)] == ids, "a repeated key got another id")
    if IS_WIPED:
        shutil.rmtree(post.state_directory / "bulk")
    else:
        time.sleep(7)
    start_hosts(post)
    post_keyed(MESSAGE_COUNT)
    violations = []
    for message_id, _, headers in post.drain_inbox("engine-7", "logs", 3):
        if message_id in ids and "Kestrel-Possible-Repeat" not in headers:
            violations.append(f"the acknowledged message {message_id} was returned again, unmarked")
        if count := headers.get("Kestrel-Expired-Count"):
            violations.append(f"Kestrel-Expired-Count is {count}, and the reader has missed nothing")
    states = [engine.get_message_state("post-1", "logs", message_id).get("state") for message_id in ids]
    if "expired" in states:
        violations.append(f"the acknowledged messages have the states {states}")
    return violations


run_case(run_scenario)
