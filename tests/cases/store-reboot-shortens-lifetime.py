#!/usr/bin/env python3
"""With correct clocks, reboots of the sender must not shorten a message's lifetime.

--control restarts the daemon within the same boot.
"""

import time

from lib.harness import run_test, start_pair
from lib_store import IS_CONTROL, post_confirmed

LIFETIME_S, RESTART_COUNT, RESOLUTION_S = 600, 10, 0.001


def check_lifetime():
    with start_pair(lifetime_s=LIFETIME_S) as (fleet, sender, receiver):
        # The message stays `stored` because the receiver has no space for it.
        receiver.bulk_options["max_bytes"] = 300_000
        receiver.reload_daemon()
        time.sleep(2)
        post_time = time.monotonic()
        message_id = post_confirmed(sender, receiver, "log", bytes(1_000_000))
        for _ in range(RESTART_COUNT):
            # The next start has to recover these from the log.
            for _ in range(200):
                post_confirmed(sender, receiver, "log", bytes(1000))
            sender.kill_daemon()
            sender.unmount_disk()
            sender.mount_disk()
            assert sender.start_daemon(is_new_boot=not IS_CONTROL)
            sender.wait_for_peer(receiver)
        time.sleep(2)
        state = sender.get_message_state(receiver, "log", message_id)
        assert state["state"] == "stored", state
        shortfall_s = post_time + LIFETIME_S - time.monotonic() - state["remaining_lifetime_ms"] / 1000
        return [f"{RESTART_COUNT} restarts took {shortfall_s * 1000:.0f} ms of the lifetime"] * (
            shortfall_s > RESOLUTION_S
        )


run_test(check_lifetime)
