#!/usr/bin/env python3
"""Promise: doctor finds an interface without an address, an endpoint without a route, peers that
differ from the file's, and an inbox that the daemon cannot write.

Each of the four faults is applied alone, and doctor must print a finding that is not "ok". --control applies a variant
of each fault that doctor does detect.
"""

import os
import time
from pathlib import Path

from lib.load import KESTREL, WORK_DIRECTORY, run_command
from lib_operator import IS_CONTROL, create_pair, get_unprivileged_prefix, require, run_case, start_hosts

DAEMON_USER_ID = 64123


def run_scenario():
    post, engine = create_pair(["mesh", "lte"])
    os.chmod(WORK_DIRECTORY, 0o755)
    inbox = Path(WORK_DIRECTORY, "inbox")
    inbox.mkdir()
    os.chown(inbox, DAEMON_USER_ID, DAEMON_USER_ID)
    engine.config["bulk"]["inbox_directory"] = inbox
    run_command("chown", "-R", DAEMON_USER_ID, engine.directory)
    engine.command_prefix = get_unprivileged_prefix(DAEMON_USER_ID)
    start_hosts(post, engine)
    time.sleep(3)
    require(engine.run_doctor() == (0, []), f"doctor on a healthy node: {engine.run_doctor()}")
    violations = []

    def check_doctor(fault):
        findings = engine.run_doctor()[1]
        print(f"{fault}: {[finding['message'] for finding in findings]}")
        if not findings:
            violations.append(f"doctor has no finding for {fault}")

    peer = engine.config["peer"][0]
    original_peer = dict(peer)
    if IS_CONTROL:
        peer["name"] = "post-2"
    else:
        peer["public_key"] = run_command(KESTREL, "pubkey", input=run_command(KESTREL, "genkey").stdout).stdout.strip()
    check_doctor("a peer in the file that differs from the running one")
    peer.update(original_peer)

    os.chown(inbox, 0, 0)
    inbox.chmod(0o755 if IS_CONTROL else 0o775)
    require(
        run_command(*engine.command_prefix, "touch", inbox / "probe", check=False).returncode != 0,
        "the daemon's user can write to the inbox",
    )
    check_doctor("an inbox that the daemon cannot write")
    os.chown(inbox, DAEMON_USER_ID, DAEMON_USER_ID)

    peer["paths"][1]["endpoint"] = "10.200.0.1"
    if IS_CONTROL:
        engine.config["link"][1].update(port=7480)
        del engine.config["link"][1]["interface"]
    require(engine.reload_daemon(), "the reload was refused")
    check_doctor("an endpoint without a route")
    peer["paths"][1]["endpoint"] = "10.101.0.1"
    engine.config["link"][1]["interface"] = "lte"
    require(engine.reload_daemon(), "the reload was refused")

    engine.run_ip("address flush dev lte" if IS_CONTROL else "-4 address flush dev lte")
    time.sleep(3)
    check_doctor("an interface that has lost its IPv4 address")
    return violations


run_case(run_scenario)
