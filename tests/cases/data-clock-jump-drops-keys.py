#!/usr/bin/env python3
"""A repeated Idempotency-Key must return the first id after a reboot whose wall clock is 25 hours ahead."""

import time

from lib.harness import run_test, start_pair

WALL_CLOCK_JUMP_S = 25 * 3600


def test_key_retention():
    with start_pair() as (_, sender, receiver):
        post_time = time.monotonic()
        first = sender.post_message(receiver, "orders", b"drop water", "order-17")
        messages = receiver.drain_inbox(sender, "orders", timeout_s=1)
        sender.kill_daemon()
        sender.set_wall_clock_offset(WALL_CLOCK_JUMP_S)
        sender.start_daemon(is_new_boot=True)
        time.sleep(7)
        second = sender.post_message(receiver, "orders", b"drop water", "order-17")
        elapsed_s = time.monotonic() - post_time
        messages += receiver.drain_inbox(sender, "orders", timeout_s=3)
        if second == (200, first[1]) and len(messages) == 1:
            return []
        return [
            f"first post {first}, repeat after {elapsed_s:.0f} s {second}; expected 200 with the first id; the "
            f"receiver read {[(message_id, payload) for message_id, payload, _ in messages]}"
        ]


run_test(test_key_retention)
