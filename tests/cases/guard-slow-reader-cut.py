#!/usr/bin/env python3
"""A client that reads an inbox message steadily at 10 kB/s is disconnected in the body, at every attempt.

Promise: a connection closes after 10 s with no progress within a body.
Fault: none. The client reads 1,000 bytes every 100 ms, as one that copies the message to a serial port does. Linux
reports a Unix socket as writable only after three quarters of its send buffer have drained, so the daemon sees no
progress. With --control the client reads 5,000 bytes every 100 ms.
"""

import os
import time

from lib.load import create_veth_pair
from lib_guards import IS_CONTROL, connect_control_socket, parse_status_code, run_case

MESSAGE_SIZE = 400_000
READ_SIZE = 5000 if IS_CONTROL else 1000


def check_read():
    post, drone = create_veth_pair()
    assert drone.send_request("POST", "/v1/outbox/post/logs", os.urandom(MESSAGE_SIZE))[0] == 201
    assert post.send_request("GET", "/v1/inbox/drone/logs?timeout_ms=10000")[0] == 200
    connection = connect_control_socket(post, 15)
    connection.sendall(b"GET /v1/inbox/drone/logs HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
    response, max_gap_s, read_time = b"", 0, time.monotonic()
    while data := connection.recv(READ_SIZE):
        response += data
        max_gap_s, read_time = max(max_gap_s, time.monotonic() - read_time), time.monotonic()
        time.sleep(0.1)
    assert parse_status_code(response) == 200 and max_gap_s < 5, f"max_gap_s={max_gap_s} response={response[:50]}"
    body_size = len(response.split(b"\r\n\r\n", 1)[1])
    print(f"body_size={body_size} message_size={MESSAGE_SIZE} max_gap_s={max_gap_s:.2f}")
    return [] if body_size == MESSAGE_SIZE else [f"the connection closed after {body_size} of {MESSAGE_SIZE} bytes"]


run_case(check_read)
