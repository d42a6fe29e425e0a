#!/usr/bin/env python3
"""Promise (docs/api.md: a stream's name is any 1 to 128 printable characters).

With no upgrade and no fault, a post to the stream `kestrel.files.index` gets 201. The receiving daemon deletes it, and
the sender reports it as acknowledged. A refused post counts as a pass. --control uses `kestrel.file.index`.

"""

import json
import time

from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    start_hosts(post, engine)
    stream = "kestrel.file.index" if IS_CONTROL else "kestrel.files.index"
    status, body, _ = engine.send_request("POST", f"/v1/outbox/post-1/{stream}", b"record")
    if status == 400:
        return []
    require(status == 201, f"POST returned {status}")
    time.sleep(3)
    state = engine.get_message_state("post-1", stream, json.loads(body)["id"])
    return (
        []
        if post.drain_inbox("engine-7", stream)
        else [f"no reader gets the confirmed message, whose state is {state}"]
    )


run_case(run_scenario)
