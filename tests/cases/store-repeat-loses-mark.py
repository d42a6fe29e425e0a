#!/usr/bin/env python3
"""Promise (docs/bulk.md: `Kestrel-Possible-Repeat` "is on every message that the inbox held, or that had been sent to
it, before its last reboot, wipe or rollback").

The post acknowledges messages during an outage, and is then restored from a backup. The vehicle sends them again, and
they are marked. The vehicle is then replaced by one with an empty store, and the marks disappear before the messages
are read. --purge purges and restarts the vehicle instead. --control only restarts it.
"""

import shutil
import sys
import time

from lib.load import wait_until
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts

MESSAGE_COUNT = 5


def run_scenario():
    post, engine = create_pair()
    start_hosts(post, engine)
    post.back_up_store()
    for _ in range(MESSAGE_COUNT):
        engine.post_message("post-1", "logs", b"log")
    require(wait_until(lambda: engine.get_bulk_counts()["delivered"] == MESSAGE_COUNT, 10), "the first delivery")
    post.run_ip("link set mesh down")
    acknowledged_ids = [message[0] for message in post.drain_inbox("engine-7", "logs", 0.5)]
    require(len(acknowledged_ids) == MESSAGE_COUNT, "the first reading")
    post.restore_store()
    post.run_ip("link set mesh up")
    require(wait_until(lambda: post.get_bulk_counts()["inbox"] == MESSAGE_COUNT, 20), "the second delivery")
    headers = post.send_request("GET", "/v1/inbox/engine-7/logs?timeout_ms=5000")[2]
    require("Kestrel-Possible-Repeat" in headers, "the mark after the restore")

    if "--purge" in sys.argv:
        require(engine.run_cli("bulk", "purge", "--state", "any", "--force").returncode == 0, "the purge")
    engine.stop_daemon()
    if not IS_CONTROL and "--purge" not in sys.argv:
        shutil.rmtree(engine.state_directory / "bulk")
    start_hosts(engine)
    time.sleep(3)
    messages = post.drain_inbox("engine-7", "logs")
    count = sum(item[0] in acknowledged_ids and "Kestrel-Possible-Repeat" not in item[2] for item in messages)
    return [f"{count} acknowledged messages were returned again without a mark"] if count else []


run_case(run_scenario)
