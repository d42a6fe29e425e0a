#!/usr/bin/env python3
"""Promise: a reload changes peers, so it has the effect that a restart with the same file has.

Fault: both nodes remove the path on the link "sat" and reload, one after the other. Each learns the path again from
the other's probes, so it carries traffic for good. --control restarts both daemons instead of reloading them.
"""

import os
import time

from lib_operator import IS_CONTROL, create_pair, get_sent_bytes, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair(["mesh", "sat"])
    start_hosts(post, engine)
    time.sleep(2)
    for host in (post, engine):
        host.config["peer"][0]["paths"].pop()
        if IS_CONTROL:
            host.restart_daemon()
        else:
            require(host.reload_daemon(), "the reload was refused")
        time.sleep(4)
    time.sleep(10)
    initial_bytes = get_sent_bytes(engine, "sat")
    for _ in range(20):
        engine.post_message("post-1", "logs", os.urandom(1 << 20))
    require(engine.run_cli("wait", "--bulk").returncode == 0, "the messages were not delivered")
    sent_bytes = get_sent_bytes(engine, "sat") - initial_bytes
    paths = [(path["link"], path["state"]) for path in engine.get_status()["peers"][0]["paths"]]
    print(f"bytes on the removed path={sent_bytes} paths={paths}")
    return [f"{sent_bytes} bytes used a path that neither file lists"] if sent_bytes > 20000 else []


run_case(run_scenario)
