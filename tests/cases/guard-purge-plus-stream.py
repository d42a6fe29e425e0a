#!/usr/bin/env python3
"""`kestrel bulk purge --state any --force PEER ++` deletes the confirmed messages of every stream to PEER.

Promises: a purge deletes only matching messages, "++" is a valid stream name.
Fault: none. CLI11 takes the argument "++" for the end of a subcommand and drops it, so the stream filter is empty.
With --control the stream is named "c++".
"""

import json

from lib.load import create_veth_pair, start_daemons
from lib_guards import IS_CONTROL, run_case

STREAM = "c++" if IS_CONTROL else "++"


def check_purge():
    post, drone = create_veth_pair(start=False)
    start_daemons(drone)
    for stream in (STREAM, "logs", "logs", "logs"):
        assert drone.send_request("POST", f"/v1/outbox/post/{stream}", b"record")[0] == 201
    result = drone.run_cli("bulk", "purge", "--state", "any", "--force", "post", STREAM)
    remaining_count = len(json.loads(drone.send_request("GET", "/v1/bulk/messages?stream=logs")[1])["messages"])
    print(f"exit_status={result.returncode} output={result.stdout.strip()!r} remaining_count={remaining_count}")
    return [] if remaining_count == 3 else [f"{3 - remaining_count} of 3 messages of the stream logs were deleted"]


run_case(check_purge)
