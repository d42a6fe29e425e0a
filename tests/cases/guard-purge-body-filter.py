#!/usr/bin/env python3
"""A purge whose filters are in the request body ignores them, deletes the messages of every stream, and returns 200.

Promises: a purge deletes only matching messages, a mistake in the parameters gives 400.
Fault: the client sends the parameters of the POST as a form, as `curl -d peer=post -d stream=scratch` does. The
expired messages of the stream logs, which `kestrel bulk retry` could have sent, are deleted too.
With --control the same parameters are in the query.
"""

import json

from lib.load import create_veth_pair, start_daemons, wait_until
from lib_guards import IS_CONTROL, run_case

FILTER = "peer=post&stream=scratch"


def count_messages(node, query):
    return len(json.loads(node.send_request("GET", f"/v1/bulk/messages?{query}")[1])["messages"])


def check_purge():
    post, drone = create_veth_pair(extra_text="[bulk]\nlifetime_s = 1", start=False)
    start_daemons(drone)
    for stream in ("scratch", "logs", "logs", "logs"):
        assert drone.send_request("POST", f"/v1/outbox/post/{stream}", b"record")[0] == 201
    assert wait_until(lambda: count_messages(drone, "state=expired") == 4, 10), "the messages did not expire"
    if IS_CONTROL:
        status, body, _ = drone.send_request("POST", f"/v1/bulk/purge?{FILTER}")
    else:
        status, body, _ = drone.send_request(
            "POST", "/v1/bulk/purge", FILTER, {"Content-Type": "application/x-www-form-urlencoded"}
        )
    remaining_count = count_messages(drone, "stream=logs")
    print(f"status={status} body={body} remaining_count={remaining_count}")
    return [] if remaining_count == 3 else [f"{3 - remaining_count} of 3 messages of the stream logs were deleted"]


run_case(check_purge)
