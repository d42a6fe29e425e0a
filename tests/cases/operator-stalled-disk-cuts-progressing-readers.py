#!/usr/bin/env python3
"""Promise (docs/api.md): a body may take any time while its reader takes 4 KiB in each 10 s.

Fault: the receiver's disk, which has free space, stalls for 5 s, as during a snapshot. Six clients read a 4 MiB message
at 500 kB/s each. --control has no stall.
"""

import os
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib.harness import run_command, run_test, start_pair

IS_CONTROL = "--control" in sys.argv
MESSAGE_SIZE, READER_COUNT, STALL_S = 4 << 20, 6, 5
PATH = "/v1/inbox/sender/logs?timeout_ms=20000"


def read_body_size(node):
    with socket.socket(socket.AF_UNIX) as client:
        client.settimeout(30)
        client.connect(str(node.socket_path))
        client.sendall(f"GET {PATH} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".encode())
        response = bytearray()
        while chunk := client.recv(25000):
            response += chunk
            time.sleep(len(chunk) / 500e3)
    header, _, body = response.partition(b"\r\n\r\n")
    assert header.startswith(b"HTTP/1.1 200"), header
    return len(body)


def test_readers_during_stall():
    with start_pair() as (_, sender, receiver), ThreadPoolExecutor(READER_COUNT) as executor:
        assert sender.post_message(receiver, "logs", os.urandom(MESSAGE_SIZE))[0] == 201
        assert receiver.send_request("GET", PATH, timeout_s=25)[0] == 200
        time.sleep(2)
        if not IS_CONTROL:
            run_command("fsfreeze", "--freeze", receiver.disk)
        try:
            futures = [executor.submit(read_body_size, receiver) for _ in range(READER_COUNT)]
            time.sleep(STALL_S)
        finally:
            if not IS_CONTROL:
                run_command("fsfreeze", "--unfreeze", receiver.disk)
        sizes = [future.result() for future in futures]
        return [f"a response was cut after {size} of {MESSAGE_SIZE} bytes" for size in sizes if size != MESSAGE_SIZE]


run_test(test_readers_during_stall)
