#!/usr/bin/env python3
"""Regression: a response of the dashboard's port takes under a millisecond on loopback.

Fault: none. A client with a persistent connection, like a browser or Prometheus, reads /metrics 30 times. Each response
over 4 KiB waits about 40 ms for a delayed ACK. --control reads /, which is smaller than 4 KiB.
"""

import http.client
import statistics
import time

from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts

PORT, MAX_MEDIAN_MS = 8470, 20


def run_scenario():
    post, engine = create_pair()
    post.config["node"]["dashboard"] = f"127.0.0.1:{PORT}"
    start_hosts(post, engine)
    with post.enter_namespace():
        connection = http.client.HTTPConnection("127.0.0.1", PORT)
        connection.connect()
    durations_ms = []
    for _ in range(30):
        start_time = time.monotonic()
        connection.request("GET", "/" if IS_CONTROL else "/metrics")
        response = connection.getresponse()
        body_size = len(response.read())
        durations_ms.append((time.monotonic() - start_time) * 1000)
        require(response.status == 200, f"status {response.status}")
    median_ms = statistics.median(durations_ms)
    print(f"body_size={body_size} median_ms={median_ms:.1f}")
    return [f"the median response took {median_ms:.0f} ms"] if median_ms > MAX_MEDIAN_MS else []


run_case(run_scenario)
