#!/usr/bin/env python3
"""Promise (docs/api.md, Limits): "A body that progresses may take any time."

Fault: none. A client reads a 400 kB inbox message without a pause at 2,000 bytes/s, as when it copies it to a serial
port. The daemon closes the connection, and the client gets about 219 kB. With --control it reads at 8,000 bytes/s.
"""

import os
import socket
import sys
import time

from lib.harness import run_test, start_pair

BYTES_PER_READ = 800 if "--control" in sys.argv else 200
READ_INTERVAL_S = 0.1
SLOW_DURATION_S = 25


def test_slow_reader():
    with start_pair() as (fleet, sender, receiver), socket.socket(socket.AF_UNIX) as connection:
        payload = os.urandom(400_000)
        assert sender.post_message(receiver, "logs", payload)[0] == 201
        connection.settimeout(20)
        connection.connect(str(receiver.socket_path))
        connection.sendall(b"GET /v1/inbox/sender/logs?timeout_ms=15000 HTTP/1.1\r\nConnection: close\r\n\r\n")
        response = connection.recv(BYTES_PER_READ)
        assert response.startswith(b"HTTP/1.1 200"), response
        end_time = time.monotonic() + SLOW_DURATION_S
        while time.monotonic() < end_time:
            time.sleep(READ_INTERVAL_S)
            response += connection.recv(BYTES_PER_READ)
        response += connection.makefile("rb").read()
        body = response.partition(b"\r\n\r\n")[2]
        return [] if body == payload else [f"the response ended after {len(body)} of {len(payload)} bytes"]


run_test(test_slow_reader)
