#!/usr/bin/env python3
"""After a power loss of the receiver, a read must say that it withholds messages whose sender is away.

With allow_repeats=true it must return them as possible repeats. --control stops the daemon cleanly before the reboot,
and a plain read must then return them.
"""

from lib.harness import run_test, start_pair, wait_until
from lib_record import stop_daemon
from lib_store import IS_CONTROL, get_message_count, post_confirmed

READ_TIMEOUT_S = 15


def test_power_loss():
    with start_pair() as (fleet, sender, receiver):
        post_confirmed(sender, receiver, "log", b"last position")
        wait_until(lambda: get_message_count(sender, "delivered") == 1, 10, "delivery")
        fleet.set_link("mesh", sender, receiver, is_cut=True)
        if IS_CONTROL:
            assert stop_daemon(receiver) == 0
        else:
            receiver.kill_daemon()
        assert receiver.start_daemon(is_new_boot=True)
        path = "/v1/inbox/sender/log"
        status, headers, _ = receiver.send_request(
            "GET", f"{path}?timeout_ms={READ_TIMEOUT_S * 1000}", timeout_s=READ_TIMEOUT_S + 5
        )
        if not IS_CONTROL:
            if status != 204 or "Kestrel-Inbox-Closed" not in headers:
                return [f"the read got {status} with the headers {headers}, expected 204 with Kestrel-Inbox-Closed"]
            status, headers, _ = receiver.send_request("GET", f"{path}?allow_repeats=true")
        is_marked = status == 200 and "Kestrel-Possible-Repeat" in headers
        return [] if is_marked else [f"the read got {status} with the headers {headers}, expected a possible repeat"]


run_test(test_power_loss)
