#!/usr/bin/env python3
"""Promise: Kestrel-Gap means that the sender lost its store, so earlier messages may be missing.

Fault: with more than 256 streams to a peer, the sender evicts finished epochs and sends each Forget frame only once.
Those sent while the receiver's daemon is down are lost. The next message of each such stream carries Kestrel-Gap,
although no store was lost and every message arrived. With --control there are 200 streams.
"""

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, get_message_count, post_confirmed, start_star

STREAM_COUNT = 200 if IS_CONTROL else 300


def test_gap_header():
    with start_star() as (fleet, [sender], receiver):
        streams = [f"sensor-{index}" for index in range(STREAM_COUNT)]
        gap_count = 0
        for round_index in range(2):
            if round_index == 1:
                receiver.kill_daemon()
                # A new epoch makes the sender evict its oldest finished epochs.
                post_confirmed(sender, receiver, "new-sensor", b"reading")
            ids = {stream: post_confirmed(sender, receiver, stream, b"reading") for stream in streams}
            if round_index == 1:
                receiver.start_daemon()
                wait_until(lambda: receiver.drain_inbox(sender, "new-sensor", timeout_s=0), 30, "delivery")
            wait_until(lambda: get_message_count(receiver, "inbox") == STREAM_COUNT, 30, "delivery")
            for stream in streams:
                [(message_id, _, headers)] = receiver.drain_inbox(sender, stream, timeout_s=0)
                assert message_id == ids[stream], f"stream {stream}: expected id {ids[stream]}, got {message_id}"
                gap_count += "Kestrel-Gap" in headers
            wait_until(
                lambda: get_message_count(sender, "delivered") + get_message_count(sender, "stored") == 0,
                10,
                "acknowledgements",
            )
        return (
            [f"{gap_count} messages had Kestrel-Gap, although all {2 * STREAM_COUNT + 1} arrived"] if gap_count else []
        )


run_test(test_gap_header)
