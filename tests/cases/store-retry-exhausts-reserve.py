#!/usr/bin/env python3
"""Promise: a retry resends expired messages, and a store on a full file system can still commit deletions. It is
read-only only if another program takes the reserve's space.

Fault: small messages fill the file system during an outage and expire. `kestrel bulk retry` adds about 50 bytes for
each message without checking the disk budget, and uses up the reserve. The store stays read-only, also after a
restart: posts, reads and purges get 507. With --control there is no retry.
"""

import subprocess
import time

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, get_bulk_status, get_message_count, post_pipelined, print_store_log, start_star

LIFETIME_S = 5


def test_retry_on_full_disk():
    with start_star(disk_mib=18, receiver_disk_mib=256, sender_options={"lifetime_s": LIFETIME_S}) as (
        fleet,
        [sender],
        receiver,
    ):
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        time.sleep(3)
        message_count = 0
        while confirmed_count := post_pipelined(sender, receiver, "readings", bytes(16)):
            message_count += confirmed_count
        wait_until(lambda: get_message_count(sender, "expired") == message_count, 30, "expiry")
        fleet.set_link("mesh", sender, receiver, is_cut=False)
        wait_until(
            lambda: get_bulk_status(receiver)["counters"]["inbox_expired"] == message_count, 30, "confirmed expiry"
        )
        time.sleep(5)
        assert get_bulk_status(sender)["available"], "the store is unavailable before the retry"
        sender.bulk_options["lifetime_s"] = 600
        sender.reload_daemon()
        if not IS_CONTROL:
            result = subprocess.run(sender.get_cli_command("bulk", "retry"), capture_output=True, text=True)
            print("retry: status", result.returncode, result.stdout.strip(), result.stderr.strip())
        time.sleep(3)
        sender.kill_daemon()
        sender.start_daemon()
        if wait_until(lambda: sender.send_request("POST", "/v1/bulk/purge?state=any", timeout_s=20)[0] == 200, 25):
            return []
        print_store_log(sender)
        return [
            f"after a retry of {message_count} messages and a restart, a purge got 507 for 25 s; "
            f"available={get_bulk_status(sender)['available']}"
        ]


run_test(test_retry_on_full_disk)
