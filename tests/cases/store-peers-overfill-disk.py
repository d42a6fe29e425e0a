#!/usr/bin/env python3
"""Promise: a full receiver makes its senders wait, and delivery continues as the application reads.

Fault: 12 peers each begin one 4 MiB message to a receiver with a 32 MiB file system. Begun messages are not charged to
the disk budget, so their fragments fill the disk and the reserve. No message completes, and nothing can be deleted.
With --control the peers post one after another.
"""

import os
import time

from lib.harness import run_test
from lib_store import IS_CONTROL, MIB, get_bulk_status, map_parallel, post_confirmed, print_store_log, start_star

SENDER_COUNT = 12
TIMEOUT_S = 60


def test_concurrent_senders():
    with start_star(SENDER_COUNT, disk_mib=64, receiver_disk_mib=32, link_settings={"mesh": {"rate_kbit": 20000}}) as (
        fleet,
        senders,
        receiver,
    ):
        time.sleep(1)
        payload = os.urandom(4 * MIB)
        pending = list(senders)
        if IS_CONTROL:
            for sender in senders:
                post_confirmed(sender, receiver, "logs", payload)
                path = f"/v1/inbox/{sender.name}/logs"
                status, headers, _ = receiver.send_request("GET", f"{path}?timeout_ms=20000", timeout_s=25)
                if status == 200:
                    receiver.send_request("DELETE", f"{path}/{headers['Kestrel-Message-Id']}")
                    pending.remove(sender)
        else:
            map_parallel(lambda sender: post_confirmed(sender, receiver, "logs", payload), senders)
        deadline = time.monotonic() + TIMEOUT_S
        while pending and time.monotonic() < deadline:
            pending = [sender for sender in pending if not receiver.drain_inbox(sender, "logs", timeout_s=0)]
            time.sleep(0.2)
        status = get_bulk_status(receiver)
        print_store_log(receiver)
        print("receiver:", status)
        if not pending:
            return []
        purge_status = receiver.send_request("POST", "/v1/bulk/purge?mailbox=inbox&state=any")[0]
        return [
            f"{len(pending)} of {SENDER_COUNT} messages did not arrive in {TIMEOUT_S} s; available="
            f"{status['available']}, disk_full={status['disk_full']}, purge status {purge_status}"
        ]


run_test(test_concurrent_senders)
