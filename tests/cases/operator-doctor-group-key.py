#!/usr/bin/env python3
"""Promise: doctor finds a private key that other users can read or change.

Fault: the key has mode 0640 and belongs to a group of ordinary users. One of them reads it, and doctor prints
"other users cannot read the private key". --control uses mode 0644.
"""

import os

from lib.load import WORK_DIRECTORY, run_command
from lib_operator import IS_CONTROL, create_pair, run_case

OTHER_USER_ID = 64124


def run_scenario():
    _, engine = create_pair()
    key_path = engine.directory / "private.key"
    for directory in (WORK_DIRECTORY, engine.directory):
        os.chmod(directory, 0o755)
    os.chown(key_path, 0, OTHER_USER_ID)
    key_path.chmod(0o644 if IS_CONTROL else 0o640)
    run_command("setpriv", f"--reuid={OTHER_USER_ID}", f"--regid={OTHER_USER_ID}", "--clear-groups", "cat", key_path)
    findings = [finding for finding in engine.run_doctor()[1] if finding["check"] == "key"]
    print(findings)
    return [] if findings else [f"user {OTHER_USER_ID} can read the key, and doctor reports ok"]


run_case(run_scenario)
