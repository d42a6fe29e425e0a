#!/usr/bin/env python3
"""Promise: a store on a full file system still commits deletions, unless another program takes the reserve.

Fault (the cause of S1, with one peer and no other program): a node's own outbox fills its file system while one 4 MiB
message is arriving. The rest of that message uses up the reserve, and the store stays read-only: a purge gets 507.
With --control the message arrives before the outbox fills.
"""

import os
import time

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, MIB, get_bulk_status, get_message_count, post_confirmed, print_store_log, start_star


def test_incoming_message():
    with start_star(receiver_disk_mib=64, link_settings={"mesh": {"rate_kbit": 2000}}) as (fleet, [sender], receiver):
        post_confirmed(sender, receiver, "maps", os.urandom(4 * MIB))
        wait_until(lambda: get_bulk_status(receiver)["used_bytes"] >= 4 * MIB, 10, "start of the message")
        if IS_CONTROL:
            wait_until(lambda: get_message_count(receiver, "inbox") == 1, 40, "delivery")
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        wait_until(lambda: not receiver.request_json("GET", "/v1/peers/sender")[1]["connected"], 10, "outage")
        time.sleep(3)
        for _ in range(3):
            while receiver.post_message(sender, "logs", os.urandom(100_000))[0] == 201:
                pass
            time.sleep(1.5)
        assert get_bulk_status(receiver)["available"], "the store is unavailable before the link returns"
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        time.sleep(25)
        if wait_until(lambda: receiver.send_request("POST", "/v1/bulk/purge?state=any")[0] == 200, 25):
            return []
        print_store_log(receiver)
        return [
            f"a purge of {get_message_count(receiver, 'stored') + get_message_count(receiver, 'delivered')} outbox "
            f"messages got 507 for 25 s; available={get_bulk_status(receiver)['available']}"
        ]


run_test(test_incoming_message)
