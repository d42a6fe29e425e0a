#!/usr/bin/env python3
"""While the quota refuses every post, the status must report the outbox as full.

bulk.max_bytes is 10,000,000. During an outage the sender stores one message of 4 MiB, and then smaller ones until a
post of 1 byte gets 507. --control leaves out the message of 4 MiB.
"""

import sys
import time

from lib.harness import run_test, start_pair


def check_full_status():
    with start_pair(max_bytes=10_000_000) as (fleet, sender, receiver):
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        time.sleep(3)
        if "--control" not in sys.argv:
            assert sender.post_message(receiver, "logs", bytes(4 << 20))[0] == 201
        for size in (100_000, 10_000, 1000, 100, 1):
            while (status := sender.post_message(receiver, "logs", bytes(size))[0]) == 201:
                pass
            assert status == 507, f"POST of {size} bytes returned {status}"
        time.sleep(2)
        status = sender.request_json("GET", "/v1/status")[1]
        state = next(promise["state"] for promise in status["promises"] if promise["id"] == "P3")
        alerts = [alert["message"] for alert in status["alerts"] if alert["topic"] == "bulk"]
        print(f"used_bytes={status['bulk']['used_bytes']}, P3 is {state}, bulk alerts: {alerts}")
        return ["a post of 1 byte gets 507, and P3 is holding"] if state == "holding" else []


run_test(check_full_status)
