#!/usr/bin/env python3
"""The store stays unavailable for a long time after its disk has recovered, and confirmed messages expire.

The receiver's writes fail with EIO for 35 s, while its peer posts one message a second with a lifetime of 20 s.
--control ends the errors after 1 s.
"""

import os
import sys
import threading
import time

from lib.harness import run_test, start_pair, wait_until

ERROR_DURATION_S = 1 if "--control" in sys.argv else int(os.environ.get("ERROR_DURATION_S", 35))
LIFETIME_S, MAX_WAIT_S = 20, int(os.environ.get("MAX_WAIT_S", 40))


def check_recovery():
    with start_pair(lifetime_s=LIFETIME_S) as (_, sender, receiver):
        posts, stop_event = [], threading.Event()

        def post_messages():
            while not stop_event.wait(1):
                posts.append((time.monotonic(), *sender.post_message(receiver, "log", b"x" * 100)))

        thread = threading.Thread(target=post_messages, daemon=True)
        thread.start()
        time.sleep(3)
        receiver.set_io_errors(write_count=10**9)
        time.sleep(ERROR_DURATION_S)
        receiver.set_io_errors()
        recovery_time = time.monotonic()
        assert receiver.get_injected_error_count() > 0, "no error was injected"
        wait_until(lambda: receiver.send_request("GET", "/v1/inbox/sender/log?timeout_ms=0")[0] == 200, MAX_WAIT_S)
        print("last read:", receiver.send_request("GET", "/v1/inbox/sender/log?timeout_ms=0")[0])
        unavailable_s = time.monotonic() - recovery_time
        time.sleep(3)
        stop_event.set()
        thread.join()
        time.sleep(2)
        expired_count = sum(
            sender.get_message_state(receiver, "log", message_id)["state"] == "expired"
            for post_time, status, message_id in posts
            if status == 201 and post_time > recovery_time
        )
        print(
            f"unavailable for {unavailable_s:.1f} s after the last error; "
            f"{expired_count} messages posted after it expired"
        )
        return [f"the store was unavailable for {unavailable_s:.0f} s on a healthy disk"] * (unavailable_s > 5)


run_test(check_recovery)
