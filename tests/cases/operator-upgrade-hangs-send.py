#!/usr/bin/env python3
"""Promise (docs/deployment.md: an upgrade "restarts a running daemon"; CHANGELOG.md: "unfinished files resume").

A `kestrel send` of 0.1.0 is running when both daemons are upgraded. It neither finishes nor fails, and blames the
peer. An exit with an error counts as a pass. --control restarts both daemons without the upgrade.
PREVIOUS_BIN_DIRECTORY must hold the programs of 0.1.0.
"""

import os
import subprocess
import time
from pathlib import Path

from lib.load import KESTRELD, wait_until
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts


def run_scenario():
    previous_directory = Path(os.environ["PREVIOUS_BIN_DIRECTORY"]).resolve()
    post, engine = create_pair()
    engine.run_command(
        "tc", "qdisc", "add", "dev", "mesh", "root", "tbf", "rate", "20mbit", "burst", "16k", "latency", "50ms"
    )
    for host in (post, engine):
        host.daemon_path = previous_directory / "kestreld"
    start_hosts(post, engine)
    source_path, output_path = engine.directory / "flight.log", engine.directory / "send.out"
    source_path.write_bytes(os.urandom(20_000_000))
    process = engine.start_process(
        previous_directory / "kestrel",
        "--socket",
        engine.socket_path,
        "--json",
        "send",
        "--to",
        "post-1",
        source_path,
        stdout=open(output_path, "w"),
        stderr=subprocess.STDOUT,
    )
    time.sleep(3)
    require(process.poll() is None, "the command ended before the upgrade")
    for host in (post, engine):
        if not IS_CONTROL:
            host.daemon_path = KESTRELD
        host.restart_daemon()
    engine.wait_for_peers()
    if not wait_until(lambda: process.poll() is not None, 90):
        return ["the command still runs 90 s after the upgrade: " + output_path.read_text().splitlines()[-1]]
    has_arrived = (post.state_directory / "inbox/engine-7/flight.log").exists()
    return [] if has_arrived or process.returncode != 0 else ["the command exited with 0, and the file is absent"]


run_case(run_scenario)
