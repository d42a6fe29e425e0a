#!/usr/bin/env python3
"""Promise: after a sender's restore, an acknowledged message repeats only if it was retried; the newest 256
finished epochs answer state queries and detect old disks.

Fault: a sender has one long-lived stream and has finished 256 short ones. Its disk is copied while five messages of the
long-lived stream are unread. They are acknowledged, one more short stream starts, and the copy is restored. The epoch
that finished last was created first, so it is evicted at both ends, and the five messages are delivered again.
With --control the sender has finished 200 short streams.
"""

from lib.harness import run_test, start_pair, wait_until
from lib_record import IS_CONTROL, post_message, read_message, wait_for_empty_store

SHORT_STREAMS = [f"upload-{index}" for index in range(200 if IS_CONTROL else 256)]


def check_restore():
    with start_pair() as (_, sender, receiver):
        message_ids = [post_message(sender, receiver, "orders", f"order {index}".encode()) for index in range(5)]
        for stream in SHORT_STREAMS:
            post_message(sender, receiver, stream, b"data")
        for stream in SHORT_STREAMS:
            read_message(receiver, sender, stream)
        wait_until(
            lambda: len(sender.request_json("GET", "/v1/bulk/streams")[1]["streams"]) == 1, 20, "finished uploads"
        )
        sender.save_snapshot()

        assert len(receiver.drain_inbox(sender, "orders", 1)) == len(message_ids)
        wait_for_empty_store(sender)
        assert sender.get_message_state(receiver, "orders", message_ids[-1])["acknowledged"]
        post_message(sender, receiver, "upload-last", b"data")
        read_message(receiver, sender, "upload-last")
        violations = []
        if (status := sender.get_message_state(receiver, "orders", message_ids[-1])["status"]) != 200:
            violations.append(f"the state query of a message in the second newest finished epoch returned {status}")

        sender.kill_daemon()
        sender.restore_snapshot()
        assert sender.start_daemon(is_new_boot=True)
        sender.wait_for_peer(receiver)
        if repeats := receiver.drain_inbox(sender, "orders", 5):
            violations.append(
                f"{len(repeats)} of {len(message_ids)} acknowledged messages were returned again, without a "
                f"retry: {[payload for _, payload, _ in repeats]}"
            )
        return violations


run_test(check_restore)
