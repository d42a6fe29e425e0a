#!/usr/bin/env python3
"""Promise: an expired message is counted within 2 s, in the status and in the metrics.

Fault: a reload lowers lifetime_s from 600 to 2 while one older message is stored. Later messages of that stream expire,
but stay counted as stored until the older one expires. --control posts no older message.
"""

import time

from lib_operator import IS_CONTROL, create_pair, require, run_case


def run_scenario():
    _, engine = create_pair()
    engine.start_daemon()
    if not IS_CONTROL:
        engine.post_message("post-1", "logs", b"older")
    engine.config["bulk"]["lifetime_s"] = 2
    require(engine.reload_daemon(), "the reload was refused")
    ids = [engine.post_message("post-1", "logs", b"%d" % index) for index in range(10)]
    time.sleep(7)
    expired_count = sum(engine.get_message_state("post-1", "logs", item)["state"] == "expired" for item in ids)
    status_count = engine.get_bulk_counts()["expired"]
    metric_count = engine.get_metrics()['kestrel_bulk_held_messages{state="expired"}']
    print(f"expired by id={expired_count} status={status_count} metric={metric_count} P3={engine.get_promise('P3')}")
    if min(status_count, metric_count) < expired_count:
        return [f"{expired_count} messages are expired, and the status counts {status_count}"]
    return []


run_case(run_scenario)
