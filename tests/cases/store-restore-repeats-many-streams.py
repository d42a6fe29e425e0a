#!/usr/bin/env python3
"""Promise: after a receiver is restored, a message repeats only if the sender had not recorded its acknowledgement,
or if the inbox opened without the sender's watermarks.

Fault: the sender keeps the watermarks of only 256 finished epochs (docs/bulk.md, Limits, states that number). With 300
streams, a restored receiver returns acknowledged messages again while the sender is connected and had recorded every
acknowledgement. With --control there are 200 streams.
"""

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, get_message_count, post_confirmed, start_star

STREAM_COUNT = 200 if IS_CONTROL else 300


def test_restored_receiver():
    with start_star() as (fleet, [sender], receiver):
        streams = [f"sensor-{index}" for index in range(STREAM_COUNT)]
        for stream in streams:
            post_confirmed(sender, receiver, stream, b"reading")
        wait_until(lambda: get_message_count(receiver, "inbox") == STREAM_COUNT, 20, "delivery")
        receiver.save_snapshot()
        for stream in streams:
            assert len(receiver.drain_inbox(sender, stream, timeout_s=0)) == 1, f"stream {stream} has no message"
        wait_until(
            lambda: get_message_count(sender, "delivered") + get_message_count(sender, "stored") == 0,
            10,
            "acknowledgements",
        )
        # A new epoch makes the sender evict its oldest finished ones.
        post_confirmed(sender, receiver, "new-sensor", b"reading")
        receiver.kill_daemon()
        receiver.restore_snapshot()
        receiver.start_daemon(is_new_boot=True)
        wait_until(lambda: receiver.drain_inbox(sender, "new-sensor", timeout_s=0), 20, "delivery after the restore")
        repeat_count = sum(len(receiver.drain_inbox(sender, stream, timeout_s=0)) for stream in streams)
        return [f"{repeat_count} of {STREAM_COUNT} acknowledged messages were returned again"] if repeat_count else []


run_test(test_restored_receiver)
