#!/usr/bin/env python3
"""Promise (docs/operation.md: `kestrel wait --bulk` waits "until every message and file is delivered").

The post holds confirmed messages for engine-7, which is switched off, and `kestrel wait --bulk` is running. A reload
renames another peer. The command prints "ready" and exits with 0, although no message has been delivered.
--control reloads the unchanged file.
"""

import os
import subprocess
import time

from lib.load import KESTREL
from lib_operator import IS_CONTROL, Host, create_pair, require, run_case

MESSAGE_COUNT = 20
RELOAD_COUNT = 60


def run_scenario():
    post, _ = create_pair()
    post.add_peer(Host("drone-1", 11), {"mesh": "10.100.0.11"})
    post.start_daemon()
    for _ in range(MESSAGE_COUNT):
        post.post_message("engine-7", "orders", os.urandom(100_000))
    time.sleep(2.5)
    command = [KESTREL, "--socket", post.socket_path, "wait", "--bulk", "--timeout", "300"]
    process, success_count = None, 0
    for index in range(RELOAD_COUNT):
        if process is None:
            process = post.start_process(*command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(0.2)
        if not IS_CONTROL:
            post.config["peer"][1]["name"] = f"drone-{index + 2}"
        require(post.reload_daemon(), "reload of the post")
        time.sleep(0.1)
        if process.poll() is not None:
            require(process.returncode == 0, f"wait --bulk exited with {process.returncode}")
            process, success_count = None, success_count + 1
    stored_count = post.get_bulk_counts()["stored"]
    require(stored_count == MESSAGE_COUNT, f"{stored_count} messages are stored")
    if success_count == 0:
        return []
    return [f"wait --bulk exited with 0 in {success_count} of {RELOAD_COUNT} reloads, with {stored_count} undelivered"]


run_case(run_scenario)
