#!/usr/bin/env python3
"""Promise (docs/api.md: `may_have_arrived` is set if a message "may have been sent, and the peer has not answered
since"; audit/README.md: a message that is reported as expired was not read).

A backup holds an expired message. It is retried and read, and the sender is restored during an outage. Until the peer
answers, the sender reports it as expired with may_have_arrived false. --control asks after the peer has answered.
"""

import time

from lib.load import wait_until
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    engine.config["bulk"]["lifetime_s"] = 3
    engine.start_daemon()
    message_id = engine.post_message("post-1", "orders", b"order")
    require(wait_until(lambda: engine.get_bulk_counts()["expired"] == 1, 10), "the expiry")
    start_hosts(post)
    time.sleep(2)
    engine.back_up_store()
    engine.wait_for_peers()
    time.sleep(2)
    require(engine.run_cli("bulk", "retry").returncode == 0, "the retry")
    require([item[0] for item in post.drain_inbox("engine-7", "orders")] == [message_id], "the reading")
    if not IS_CONTROL:
        post.run_ip("link set mesh down")
    engine.restore_store()
    time.sleep(4)
    state = engine.get_message_state("post-1", "orders", message_id)
    print(state)
    return ["a message that was read is expired for certain"] * (
        state["state"] == "expired" and not state["may_have_arrived"]
    )


run_case(run_scenario)
