#!/usr/bin/env python3
"""Two slow 4 MiB uploads hold the whole body budget, which blocks kestrel send for as long as they last."""

import os
import socket
import sys
import time

from lib.load import WORK_DIRECTORY, CommandFlow, create_veth_pair, start_function

post, drone = create_veth_pair()


def upload_slowly():
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(post.socket_path)
    connection.sendall(b"POST /v1/outbox/drone/log HTTP/1.1\r\nHost: localhost\r\nContent-Length: 4194304\r\n\r\n")
    while True:
        connection.sendall(bytes(1000))
        time.sleep(1)


for _ in range(2):
    start_function(upload_slowly)
time.sleep(0.5)
with open(f"{WORK_DIRECTORY}/data", "wb") as data_file:
    data_file.write(os.urandom(100_000))
flow = CommandFlow(post, drone)
start_time = time.monotonic()
result = post.run_cli("send", "--timeout", "20", "--to", "drone", f"{WORK_DIRECTORY}/data")
print(
    f"exit_status={result.returncode} timeout_s=20 duration_s={time.monotonic() - start_time:.0f}",
    result.stdout,
    result.stderr,
    flow.stop_flow(),
)
sys.exit(result.returncode != 0)
