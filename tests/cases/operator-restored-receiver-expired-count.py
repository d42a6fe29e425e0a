#!/usr/bin/env python3
"""Promise: the message after expired ones carries their count, and a receiver's restore loses
nothing.

Fault: messages 2 to 4 of a stream expire in an outage, and message 5 is delivered but not yet read. The receiver is
restored from a backup. Message 5 is sent again without Kestrel-Expired-Count or Kestrel-Gap, so the reader gets 1 and 5
as an unbroken stream. --control restarts the receiver without the restore.
"""

import time

from lib.load import wait_until
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    engine.config["bulk"]["lifetime_s"] = 3
    start_hosts(post, engine)
    engine.post_message("post-1", "logs", b"1")
    require(len(post.drain_inbox("engine-7", "logs", 5, 1)) == 1, "message 1 did not arrive")
    post.back_up_store()
    engine.wait_for_peers()
    time.sleep(2)

    engine.run_ip("link set mesh down")
    for payload in (b"2", b"3", b"4"):
        engine.post_message("post-1", "logs", payload)
    time.sleep(5)
    engine.run_ip("link set mesh up")
    engine.wait_for_peers()
    time.sleep(2)
    engine.post_message("post-1", "logs", b"5")
    expected_counts = {"stored": 0, "delivered": 1, "expired": 3, "inbox": 0}
    require(wait_until(lambda: engine.get_bulk_counts() == expected_counts, 10), engine.get_bulk_counts())

    if IS_CONTROL:
        post.restart_daemon()
    else:
        post.restore_store()
    messages = [
        (payload, headers["Kestrel-Expired-Count"], headers["Kestrel-Gap"])
        for _, payload, headers in post.drain_inbox("engine-7", "logs", 8, 1)
    ]
    print(f"(payload, expired count, gap)={messages}")
    if not messages or messages[0][0] != b"5":
        return ["message 5 did not arrive"]
    return [] if messages[0][1] == "3" or messages[0][2] else ["message 5 does not report the 3 missing messages"]


run_case(run_scenario)
