#!/usr/bin/env python3
"""Promise: a second run of `kestrel fleet` lists the nodes whose configuration changed.

Fault: revoking one vehicle of the 53-node fleet changes 52 files, and the output names only 20. Running the
command again, also with --json, names none. --control uses a fleet of 21 nodes.
"""

import re
from pathlib import Path

from lib.load import KESTREL, WORK_DIRECTORY, run_command
from lib_operator import IS_CONTROL, format_toml, run_case


def run_scenario():
    fleet_path = Path(WORK_DIRECTORY, "fleet.toml")
    nodes = [
        {
            "name": f"engine-{index}",
            "address": f"10.99.0.{index}/16",
            "links": [{"name": "mesh", "endpoint": f"10.100.0.{index}"}],
        }
        for index in range(1, 22 if IS_CONTROL else 54)
    ]
    fleet = {"link": [{"name": "mesh", "type": "udp"}], "node": nodes}
    fleet_path.write_text(format_toml(fleet))
    run_command(KESTREL, "fleet", fleet_path)
    nodes.pop()
    fleet_path.write_text(format_toml(fleet))
    output = run_command(KESTREL, "fleet", fleet_path).stdout
    print(output, "second run:", run_command(KESTREL, "--json", "fleet", fleet_path).stdout)
    missing_names = {node["name"] for node in nodes} - set(re.findall(r"engine-\d+", output))
    return [f"{len(missing_names)} changed nodes are not listed"] if missing_names else []


run_case(run_scenario)
