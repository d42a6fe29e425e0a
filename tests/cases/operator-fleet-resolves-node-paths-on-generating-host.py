#!/usr/bin/env python3
"""Promise (docs/configuration.md): "A relative path starts at the directory of the configuration file."

Fault: none. The fleet file is below a symbolic link on the operator's laptop, and gives the nodes
state_directory = "../state". `kestrel fleet` refuses it, although that path is used only on the nodes.
--control passes the same file by its real path.
"""

from pathlib import Path

from lib.load import KESTREL, WORK_DIRECTORY, run_command
from lib_operator import IS_CONTROL, format_toml, run_case


def run_scenario():
    directory, link = Path(WORK_DIRECTORY, "data/fleet"), Path(WORK_DIRECTORY, "fleet")
    directory.mkdir(parents=True)
    link.symlink_to(directory)
    nodes = [
        {
            "name": f"node-{index}",
            "state_directory": "../state",
            "address": f"10.99.0.{index}/16",
            "links": [{"name": "mesh", "endpoint": f"10.100.0.{index}"}],
        }
        for index in (1, 2)
    ]
    links = [{"name": "mesh", "type": "udp", "interface": "mesh"}]
    (directory / "fleet.toml").write_text(format_toml({"link": links, "node": nodes}))
    result = run_command(KESTREL, "fleet", (directory if IS_CONTROL else link) / "fleet.toml", check=False)
    return [result.stderr.strip()] if result.returncode != 0 else []


run_case(run_scenario)
