#!/usr/bin/env python3
"""The example alert rules fire under their stated conditions.

The help text of kestrel_daemon_problems names refused reloads, keys that need a restart and an unavailable dashboard,
and the rule KestrelSettingsNotApplied reports "has not applied its configuration" when it is above 0. The metric also
counts every problem of the file service, such as a misspelled outbox directory. --control spells the name correctly.
"""

import time

from lib_fleet_file import IS_CONTROL, run_case


def run_scenario(fleet):
    fleet.tables["bulk"] = {"outbox_directory": "../disk/outbox"}
    post, engine = fleet.add_node("post-1", 1, role="post"), fleet.add_node("engine-7", 7)
    for node in fleet.nodes:
        node.attach_link("mesh", has_endpoint=node is post)
        (node.disk / "outbox").mkdir()
    fleet.start_nodes()
    directory = engine.disk / "outbox" / ("post-1" if IS_CONTROL else "post1")
    directory.mkdir()
    (directory / "report.txt").write_text("report")
    time.sleep(5)
    lines = engine.send_request("GET", "/metrics")[1].decode().splitlines()
    problem_count = next(float(line.split()[1]) for line in lines if line.startswith("kestrel_daemon_problems "))
    return [f"kestrel_daemon_problems is {problem_count} with the configuration applied"] if problem_count > 0 else []


run_case(run_scenario)
