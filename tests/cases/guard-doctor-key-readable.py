#!/usr/bin/env python3
"""`kestrel doctor` reports "other users cannot read the private key" for a key that another user reads.

Promise: doctor finds a private key that other users can read or change.
Fault: the key has mode 0640 and a group of ordinary users, or mode 0600 and an ordinary user as its owner, as after
`cp -a` of a fleet directory. The daemon runs as root. Doctor checks neither the group's read bit nor the owner.
With --control the key has mode 0600 and belongs to root.
"""

import json
import os

from lib.load import KESTREL, WORK_DIRECTORY, create_veth_pair, run_command
from lib_guards import IS_CONTROL, run_case

USER_ID, GROUP_ID = 54321, 54322


def check_doctor():
    post, _ = create_veth_pair()
    key_path = f"{post.directory}/private.key"
    os.chmod(WORK_DIRECTORY, 0o755)
    violations = []
    for owner_id, group_id, mode in [(0, 0, 0o600)] if IS_CONTROL else [(0, GROUP_ID, 0o640), (USER_ID, 0, 0o600)]:
        os.chown(key_path, owner_id, group_id)
        os.chmod(key_path, mode)
        is_readable = (
            run_command("cat", key_path, user=USER_ID, group=GROUP_ID, extra_groups=[], check=False).returncode == 0
        )
        findings = json.loads(post.run_command(KESTREL, "--json", "doctor", post.config_path, check=False).stdout)[
            "findings"
        ]
        finding = next(item for item in findings if item["check"] == "key")
        print(f"owner_id={owner_id} group_id={group_id} mode={mode:o} is_readable={is_readable} finding={finding}")
        if is_readable and finding["state"] == "ok":
            violations.append(
                f"user {USER_ID} reads the key with mode {mode:o}, and doctor prints {finding['message']!r}"
            )
    return violations


run_case(check_doctor)
