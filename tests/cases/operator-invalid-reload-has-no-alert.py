#!/usr/bin/env python3
"""Promise (docs/deployment.md, Reload: if the file is invalid, "`systemctl reload` fails, the status has an alert").

An edit revokes a peer and has a typing error. The unit's reload stops at `kestrel check`, so the daemon gets no SIGHUP:
the peer stays connected, the status has no alert, and kestrel_daemon_problems is 0. --control sends SIGHUP directly.
"""

import signal
import subprocess
import time
from pathlib import Path

import lib_operator
from lib.load import BIN_DIRECTORY
from lib_operator import IS_CONTROL, create_pair, require, run_case, start_hosts

UNIT_PATH = Path(lib_operator.__file__).resolve().parents[2] / "packaging/kestrel.service.in"


def run_reload_commands(host):
    """Runs the unit's ExecReload lines, except chown. As in systemd, the first failure without "-" ends the reload."""
    for line in UNIT_PATH.read_text().splitlines():
        if not line.startswith("ExecReload=") or "chown" in line:
            continue
        command = line.removeprefix("ExecReload=").replace("@INSTALL_PREFIX@/bin", BIN_DIRECTORY)
        command = command.replace("/etc/kestrel", str(host.directory)).replace("${MAINPID}", str(host.pid))
        if subprocess.run(command.lstrip("-+"), shell=True).returncode != 0 and not command.startswith("-"):
            return


def run_scenario():
    post, engine = create_pair()
    start_hosts(post, engine)
    del post.config["peer"]
    post.config["bulk"]["lifetime"] = 600
    post.write_config()
    if IS_CONTROL:
        post.process.send_signal(signal.SIGHUP)
    else:
        run_reload_commands(post)
    time.sleep(2)
    status = post.get_status()
    require(status["peers"][0]["connected"], "the invalid file was applied")
    print(f"alerts: {status['alerts']}; metric: {post.get_metrics()['kestrel_daemon_problems']}")
    if any(alert["topic"] == "daemon" for alert in status["alerts"]):
        return []
    return ["the reload failed and the revoked peer is connected, but the status has no alert"]


run_case(run_scenario)
