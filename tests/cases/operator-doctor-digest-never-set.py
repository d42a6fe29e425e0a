#!/usr/bin/env python3
"""Promise (journal/bugs/wrong35 and sec3): doctor warns only if the file differs, and a refused reload is an alert.

Fault: none for the first part: `kestrel doctor` reads the file with which the daemon has just started. For the second,
the daemon reloads an invalid file. With --control the file is edited before doctor runs, and nothing is reloaded.
"""

import json
import signal
import subprocess
import time

from lib.harness import run_test
from lib_files import IS_CONTROL, start_star


def test_daemon_status():
    with start_star() as (fleet, node, peer):
        path, violations = node.directory / "kestrel.toml", []
        if IS_CONTROL:
            path.write_text(path.read_text().replace('name = "receiver"', 'name = "other"'))
        with node.enter_namespace():
            output = subprocess.run(node.get_cli_command("--json", "doctor", path), capture_output=True).stdout
        findings = json.loads(output)["findings"]
        warnings = [item["message"] for item in findings if item["check"] == "daemon" and item["state"] != "ok"]
        if bool(warnings) != IS_CONTROL:
            violations.append(f"doctor's warnings about the daemon: {warnings}")
        if not IS_CONTROL:
            path.write_text(path.read_text() + "[[peer\n")
            node.process.send_signal(signal.SIGHUP)
            time.sleep(3)
            status = node.request_json("GET", "/v1/status")[1]
            if not any("reload" in json.dumps(alert) for alert in status["alerts"]):
                violations.append(f"a refused reload has no alert; config_digest={status.get('config_digest')!r}")
        return violations


run_test(test_daemon_status)
