#!/usr/bin/env python3
"""Promise (after DELETE gives 204, "the message is never returned again").

A reader gets a message. While it processes it, the operator purges the inbox. The reader's DELETE gets 204. The sender
reports the message as expired, and `kestrel bulk retry` delivers it again, with no Kestrel-Possible-Repeat.
--control purges after the DELETE.
"""

import time

from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts

INBOX_PATH = "/v1/inbox/engine-7/logs"


def run_scenario():
    post, engine = create_pair()
    start_hosts(post, engine)
    time.sleep(1)
    message_id = engine.post_message("post-1", "logs", b"record")
    require(post.send_request("GET", f"{INBOX_PATH}?timeout_ms=5000")[0] == 200, "GET did not return 200")

    def purge_inbox():
        require(post.run_cli("bulk", "purge", "--inbox", "--state", "any", "--force").returncode == 0, "purge")

    if not IS_CONTROL:
        purge_inbox()
    require(post.send_request("DELETE", f"{INBOX_PATH}/{message_id}")[0] == 204, "DELETE did not return 204")
    if IS_CONTROL:
        purge_inbox()
    time.sleep(2)
    print(engine.get_message_state("post-1", "logs", message_id))
    print(engine.run_cli("bulk", "retry").stdout)
    return [
        f"{repeated_id} was returned after its 204, Kestrel-Possible-Repeat={headers['Kestrel-Possible-Repeat']}"
        for repeated_id, _, headers in post.drain_inbox("engine-7", "logs", 3)
    ]


run_case(run_scenario)
