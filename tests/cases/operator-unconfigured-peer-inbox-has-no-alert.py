#!/usr/bin/env python3
"""Promise (docs/bulk.md, States): "An alert names a peer that has messages and is not configured."

The post holds three delivered and unread messages from engine-7. That vehicle is destroyed, and the operator replaces
its [[peer]] table by one for engine-8. The status has no alert, P3 is holding, and `kestrel doctor` finds nothing.
--control also stores one message for engine-7.
"""

import time

from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    start_hosts(post, engine)
    for number in range(3):
        engine.post_message("post-1", "reports", b"report %d" % number)
    require(engine.run_cli("wait", "--bulk").returncode == 0, "the messages are delivered")
    engine.stop_daemon()
    if IS_CONTROL:
        post.post_message("engine-7", "orders", b"order")
    engine.generate_key()
    post.config["peer"][0].update(name="engine-8", public_key=engine.public_key)
    require(post.reload_daemon(), "the reload is accepted")
    time.sleep(3)
    require(post.get_bulk_counts()["inbox"] == 3, "the post holds the messages")
    alerts = post.get_status()["alerts"]
    if any("engine-7" in alert["peers"] for alert in alerts):
        return []
    return [f"no alert names engine-7, and P3 is {post.get_promise('P3')['state']}"]


run_case(run_scenario)
