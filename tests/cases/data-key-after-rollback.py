#!/usr/bin/env python3
"""docs/bulk.md lists the only two causes of a repeat after a sender's rollback. This test has neither.

The client does not read the first response, so it repeats the post with the same Idempotency-Key, as docs/api.md says.
"""

import socket

from lib.harness import run_test, start_pair


def test_repeated_key():
    with start_pair() as (_, sender, receiver):
        sender.save_snapshot()
        with socket.socket(socket.AF_UNIX) as client:
            client.connect(str(sender.socket_path))
            client.sendall(
                b"POST /v1/outbox/receiver/orders HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: order-17\r\n"
                b"Content-Length: 10\r\n\r\ndrop water"
            )
            messages = receiver.drain_inbox(sender, "orders", timeout_s=1)
            sender.kill_daemon()
        sender.restore_snapshot()
        sender.start_daemon(is_new_boot=True)
        sender.post_message(receiver, "orders", b"drop water", "order-17")
        messages += receiver.drain_inbox(sender, "orders", timeout_s=3)
        return [] if len(messages) == 1 else [f"expected 1 message, got {messages}"]


run_test(test_repeated_key)
