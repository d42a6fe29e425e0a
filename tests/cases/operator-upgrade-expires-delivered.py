#!/usr/bin/env python3
"""Promise (CHANGELOG.md: "Stored data is kept", "No retry ... makes a second copy").

Under 0.1.0, 5 messages are delivered and unread, and 16 later outages each expire one message of the stream. The
sender is upgraded first. The reader acknowledges the whole inbox, and then the receiver is upgraded. The 5 messages go
from `delivered` to `expired`, and `kestrel bulk retry` delivers them again. --control has 15 outages.
PREVIOUS_BIN_DIRECTORY must hold the programs of 0.1.0.
"""

import os
import time
from pathlib import Path

from lib.load import KESTRELD, wait_until
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    for host in (post, engine):
        host.daemon_path = Path(os.environ["PREVIOUS_BIN_DIRECTORY"], "kestreld").resolve()
    engine.config["bulk"]["lifetime_s"] = 2
    start_hosts(post, engine)

    def get_state(message_id):
        return engine.get_message_state("post-1", "logs", message_id)

    def post_until_state(state):
        message_id = engine.post_message("post-1", "logs", b"record")
        require(wait_until(lambda: get_state(message_id)["state"] == state, 10), f"{message_id} is not {state}")
        return message_id

    delivered_ids = [post_until_state("delivered") for _ in range(5)]
    for _ in range(15 if IS_CONTROL else 16):
        post.stop_daemon()
        expired_id = post_until_state("expired")
        post.start_daemon()
        require(wait_until(lambda: not get_state(expired_id)["may_have_arrived"], 20), "the expiry is unconfirmed")
        engine.wait_for_peers()
        time.sleep(0.5)
        delivered_ids.append(post_until_state("delivered"))

    engine.config["bulk"]["lifetime_s"] = 600
    engine.daemon_path = KESTRELD
    engine.restart_daemon()
    require([item[0] for item in post.drain_inbox("engine-7", "logs", 6)] == delivered_ids, "the first read differs")
    post.daemon_path = KESTRELD
    post.restart_daemon()
    engine.wait_for_peers()
    time.sleep(3)
    violations = [
        f"{message_id} was delivered and acknowledged, and is now expired"
        for message_id in delivered_ids
        if get_state(message_id)["state"] == "expired"
    ]
    print(engine.run_cli("bulk", "retry").stdout.strip())
    return violations + [
        f"{message_id} arrived again, Kestrel-Possible-Repeat={headers['Kestrel-Possible-Repeat']}"
        for message_id, _, headers in post.drain_inbox("engine-7", "logs", 3)
        if message_id in delivered_ids
    ]


run_case(run_scenario)
