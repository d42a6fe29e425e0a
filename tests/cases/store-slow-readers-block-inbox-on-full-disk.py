#!/usr/bin/env python3
"""Promises: "a slow client delays no other" (docs/api.md), and reading continues on a full disk (docs/bulk.md).

Fault: another program fills the receiver's disk. Four clients read a 4 MiB message at 20 kB/s. A read of a 6-byte
message in another stream gets no answer until one of them ends, which takes 200 s. --control leaves the disk empty.
"""

import contextlib
import os
import socket
import threading
import time

from lib.harness import run_test, wait_until
from lib_store import IS_CONTROL, MIB, get_message_count, post_confirmed, start_star

SLOW_READER_COUNT = 4
TIMEOUT_S = 25


def read_slowly(node):
    with socket.socket(socket.AF_UNIX) as connection, contextlib.suppress(OSError):
        connection.connect(str(node.socket_path))
        connection.sendall(b"GET /v1/inbox/sender/logs HTTP/1.1\r\n\r\n")
        while connection.recv(2000):
            time.sleep(0.1)


def test_read_beside_slow_readers():
    with start_star() as (fleet, [sender], receiver):
        post_confirmed(sender, receiver, "logs", os.urandom(4 * MIB))
        post_confirmed(sender, receiver, "orders", b"urgent")
        wait_until(lambda: get_message_count(receiver, "inbox") == 2, 20, "the arrival of both messages")
        if not IS_CONTROL:
            with contextlib.suppress(OSError), open(receiver.disk / "filler", "wb", buffering=0) as file:
                while True:
                    file.write(bytes(65536))
        assert receiver.send_request("GET", "/v1/inbox/sender/orders")[0] == 200
        for _ in range(SLOW_READER_COUNT):
            threading.Thread(target=read_slowly, args=(receiver,), daemon=True).start()
            time.sleep(0.3)
        status = receiver.send_request("GET", "/v1/inbox/sender/orders", timeout_s=TIMEOUT_S)[0]
        return [] if status == 200 else [f"expected status 200 within {TIMEOUT_S} s, got {status or 'no response'}"]


run_test(test_read_beside_slow_readers)
