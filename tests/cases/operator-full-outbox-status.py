#!/usr/bin/env python3
"""Promise: the status and KestrelStoreNearlyFull warn when the store "refuses new messages, or soon will".

Fault: both use 90% of max_bytes, but the outbox stops at 75% to 90% if max_bytes is below about 84 MB. With 32 MB,
every post gets 507 while P3 is holding and the rule's expression is false. --control uses 100 MB.
"""

from lib_operator import IS_CONTROL, create_pair, require, run_case


def run_scenario():
    _, engine = create_pair()
    engine.config["bulk"]["max_bytes"] = 100_000_000 if IS_CONTROL else 32_000_000
    engine.start_daemon()
    while (status := engine.send_request("POST", "/v1/outbox/post-1/logs", bytes(200_000))[0]) == 201:
        pass
    require(status == 507, f"the last post returned {status}")
    metrics, promise = engine.get_metrics(), engine.get_promise("P3")
    print(f"used ratio={metrics['kestrel_bulk_used_bytes'] / metrics['kestrel_bulk_max_bytes']:.2f} P3={promise}")
    return ["posts get 507, and P3 is holding"] if promise["state"] == "holding" else []


run_case(run_scenario)
