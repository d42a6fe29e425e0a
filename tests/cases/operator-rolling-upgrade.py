#!/usr/bin/env python3
"""Promise (docs/security.md: the handshake rejects another version): a node works after its upgrade.

Fault: the acknowledgement's layout changed after release 0.1.0, and the protocol version stayed 1. Once one node of a
pair is upgraded, the handshake succeeds and acknowledgements are malformed: the old node shows its peer as lost, and in
some runs no command or message of the upgraded node arrives. Both programs print the version 0.1.0, and neither log nor
status names the cause. A diagnosed version mismatch counts as a pass. --control upgrades both nodes.

PREVIOUS_BIN_DIRECTORY must hold the kestreld of the previous release.
"""

import json
import os
import time
from pathlib import Path

from lib.load import KESTRELD, wait_until
from lib_operator import IS_CONTROL, create_pair, measure_commands, require, run_case, start_hosts


def run_scenario():
    post, engine = create_pair()
    for host in (post, engine):
        host.daemon_path = Path(os.environ["PREVIOUS_BIN_DIRECTORY"], "kestreld").resolve()
    start_hosts(post, engine)
    require(measure_commands(post, engine, 2)["lost"] < 5, "commands did not arrive before the upgrade")
    for host in (post, engine) if IS_CONTROL else (engine,):
        host.daemon_path = KESTRELD
        host.restart_daemon()
    engine.post_message("post-1", "logs", b"sample")
    time.sleep(10)
    results = [measure_commands(sender, receiver, 3) for sender, receiver in ((post, engine), (engine, post))]
    message_count = len(post.drain_inbox("engine-7", "logs"))
    status = engine.get_status()
    is_connected = [
        not wait_until(lambda: not host.get_status()["peers"][0]["connected"], 10) for host in (post, engine)
    ]
    print(
        f"lost={[(result['lost'], result['sent']) for result in results]} messages={message_count} "
        f"connected={is_connected} rejected={status['rejected_frames']}"
    )
    if all(is_connected) and message_count == 1 and all(result["lost"] < 5 for result in results):
        return []
    if "version" in json.dumps(status["alerts"]) + engine.read_log():
        return []
    return ["the pair does not work after one node's upgrade, and nothing reports a version mismatch"]


run_case(run_scenario)
