#!/usr/bin/env python3
"""A stored revocation is permanent, and a metered link's total survives restarts.

`kestrel policy apply` confirms that a revocation is stored. At the next start, `policy` and `usage` belong to another
user, as after a copy or a run by root. The daemon takes them for empty without a warning, and replaces them. Both are
gone after the owner has been corrected. --control leaves the owner alone.
"""

import os
import time

from lib_fleet_file import BIN_DIRECTORY, IS_CONTROL, run_case, run_command
from lib_operator import require

FILE_NAMES, OTHER_USER_ID = ("policy", "usage"), 61234


def run_scenario(fleet):
    post = fleet.add_node("post-1", 1, role="post")
    engine, stolen = fleet.add_node("engine-7", 7), fleet.add_node("engine-8", 8)
    for node in fleet.nodes:
        node.attach_link("lte", has_endpoint=node is post, metered=node is engine)
    engine.command_prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    fleet.start_nodes()
    engine.post_message("post-1", "logs", bytes(3_000_000))
    require(post.drain_inbox("engine-7", "logs", 10, 1), "the message did not arrive")
    time.sleep(1)
    post.stop_daemon()
    stolen.stop_daemon()
    arguments = ("ca", "revoke", "--directory", fleet.output_directory / "ca", "engine-8")
    (fleet.directory / "revocation").write_text(run_command(BIN_DIRECTORY / "kestrel", *arguments).stdout)
    require(engine.run_cli("policy", "apply", fleet.directory / "revocation").returncode == 0, "`policy apply` failed")
    expected_bytes = engine.get_link_usage("lte")["used_bytes"]
    engine.stop_daemon()

    for name in FILE_NAMES:
        os.chown(engine.state_directory / name, 0 if IS_CONTROL else OTHER_USER_ID, -1)
    post.start_daemon()
    engine.start_daemon(should_wait=False)
    time.sleep(5)
    post.stop_daemon()
    engine.stop_daemon()
    for name in FILE_NAMES:
        os.chown(engine.state_directory / name, 0, -1)
    engine.start_daemon()
    used_bytes = engine.get_link_usage("lte")["used_bytes"]
    violations = []
    if not any(policy["revoked_count"] for policy in engine.get_status()["membership"]["policies"]):
        violations.append("the stored revocation was overwritten")
    if used_bytes < expected_bytes:
        violations.append(f"used_bytes fell from {expected_bytes} to {used_bytes}")
    return violations


run_case(run_scenario)
