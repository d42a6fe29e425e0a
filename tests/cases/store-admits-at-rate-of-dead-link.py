#!/usr/bin/env python3
"""Promise: a confirmed message arrives within its lifetime, and a backlog that cannot is refused with 429.

Fault: a vehicle uploads over a 50 Mbit/s mesh, finishes, and then loses the mesh. A 1 Mbit/s LTE link remains. The
status shows the mesh path as dead, but posts are still admitted at the mesh's rate, so most confirmed messages expire
although no link changes after their confirmation. With --control the vehicle has only LTE from the start, and does not
upload before.
"""

import os
import time

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, get_message_count, start_star

LIFETIME_S, MESSAGE_BYTES, MESSAGE_COUNT = 60, 500_000, 60
LINK_SETTINGS = {"mesh": {"is_cut": IS_CONTROL}, "lte": {"delay_ms": 30, "rate_kbit": 1000}}


def get_mesh_state(sender):
    paths = sender.request_json("GET", "/v1/peers/receiver")[1]["paths"]
    return next(path["state"] for path in paths if path["link"] == "mesh")


def check_admission():
    options = {"lifetime_s": LIFETIME_S}
    with start_star(media=("mesh", "lte"), sender_options=options, link_settings=LINK_SETTINGS) as nodes:
        fleet, (sender,), receiver = nodes
        time.sleep(2)
        if not IS_CONTROL:
            for _ in range(MESSAGE_COUNT):
                sender.post_message(receiver, "earlier", os.urandom(MESSAGE_BYTES))
            wait_until(lambda: get_message_count(sender, "stored") == 0, 40, "delivery of the earlier upload")
            fleet.set_link("mesh", sender, receiver, is_cut=True)
        wait_until(lambda: get_mesh_state(sender) == "dead", 20, "failure of the mesh path")
        time.sleep(2)
        statuses = [sender.post_message(receiver, "logs", os.urandom(MESSAGE_BYTES))[0] for _ in range(MESSAGE_COUNT)]
        if 201 not in statuses:
            raise RuntimeError(f"no message was confirmed: {statuses}")
        wait_until(lambda: get_message_count(sender, "stored") == 0, LIFETIME_S + 10, "end of the lifetime")
        expired_count = get_message_count(sender, "expired")
        print(f"{statuses.count(201)} confirmed, {statuses.count(429)} refused, {expired_count} expired")
    return [f"{expired_count} of {statuses.count(201)} confirmed messages expired"] * bool(expired_count)


run_test(check_admission)
