#!/usr/bin/env python3
"""A renamed node keeps its key, and `kestrel ca revoke NAME` removes the node of that name.

engine-8 was renamed to engine-9, and engine-7 to engine-8. `ca revoke engine-8` must not revoke engine-9, which is
permanent, unless its output names that node. --control gives the former engine-7 a name that nobody has had.
"""

import time

from lib_fleet_file import BIN_DIRECTORY, IS_CONTROL, require, run_case, run_command


def run_scenario(fleet):
    post = fleet.add_node("post-1", 1, role="post")
    stolen, healthy = fleet.add_node("engine-7", 7), fleet.add_node("engine-8", 8)
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is post)
    fleet.generate_configs()
    for node, name in ((healthy, "engine-9"), (stolen, "engine-6" if IS_CONTROL else "engine-8")):
        (fleet.output_directory / node.name).rename(fleet.output_directory / name)
        node.table["name"] = name
    fleet.start_nodes()
    authority = fleet.output_directory / "ca"
    result = run_command(BIN_DIRECTORY / "kestrel", "ca", "revoke", "--directory", authority, stolen.name)
    require(post.run_cli("policy", "apply", "-", input=result.stdout).returncode == 0, "policy apply")
    time.sleep(2)
    if post.get_peer("engine-9") is None and "engine-9" not in result.stderr:
        return [f"`ca revoke {stolen.name}` also revoked engine-9, with the warnings {result.stderr!r}"]
    return []


run_case(run_scenario)
