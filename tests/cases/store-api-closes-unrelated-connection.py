#!/usr/bin/env python3
"""Promise (docs/api.md, Limits: further clients and posts wait their turn; a slow client delays no other).

Some clients send a post and close without waiting for the response. The daemon then closes new connections of other
clients with no response. With --control every client waits.
"""

import collections
import multiprocessing
import random
import socket
import time

from lib_operator import IS_CONTROL, create_pair, require, run_case

CLIENT_COUNT = 64
DURATION_S = 30
HEADER = b"POST /v1/outbox/post-1/logs HTTP/1.1\r\nContent-Length: %d\r\n\r\n"
REQUESTS = [HEADER % size + bytes(size) for size in (0, 10, 70_000, 1 << 20, 4 << 20)]


def run_client(socket_path, should_wait):
    outcomes = collections.Counter()
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(socket_path)
            connection.settimeout(30)
            try:
                connection.sendall(random.choice(REQUESTS))
                if should_wait:
                    outcomes["response" if connection.recv(4096) else "closed"] += 1
                else:
                    time.sleep(random.random() * 0.01)
            except (BrokenPipeError, ConnectionResetError):
                outcomes["closed"] += should_wait
    return outcomes


def run_scenario():
    _, engine = create_pair()
    engine.config["bulk"]["max_bytes"] = 200_000_000
    engine.start_daemon()
    arguments = [(engine.socket_path, IS_CONTROL or index % 2 == 0) for index in range(CLIENT_COUNT)]
    pool = multiprocessing.Pool(CLIENT_COUNT)
    outcomes = sum(pool.starmap(run_client, arguments), collections.Counter())
    pool.close()
    pool.join()
    print(dict(outcomes))
    require(engine.process.poll() is None, "the daemon exited")
    return [f"{outcomes['closed']} waiting clients were disconnected with no response"] if outcomes["closed"] else []


run_case(run_scenario)
