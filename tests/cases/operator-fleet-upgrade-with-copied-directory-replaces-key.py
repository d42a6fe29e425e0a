#!/usr/bin/env python3
"""Promise (LOSS44): the first `kestrel fleet` after an upgrade keeps the key of every listed node.

Fault: none. With 0.1.0, the operator copied post-1's directory to post-1.bak, and later added engine-9. The first run
of this version, with an unchanged fleet file, overwrites a listed node's private key. --control makes no copy.
Without PREVIOUS_BIN_DIRECTORY, the case deletes revoked.keys, which 0.1.0 does not write.
"""

import os
import shutil
from pathlib import Path

from lib.load import KESTREL, WORK_DIRECTORY, run_command
from lib_operator import IS_CONTROL, format_toml, run_case

NAMES = ["post-1", "engine-7", "engine-9"]
OUTPUT_DIRECTORY = Path(WORK_DIRECTORY, "nodes")


def generate_fleet(names, program):
    nodes = [
        {"name": name, "address": f"10.99.0.{index}/16", "links": [{"name": "mesh", "endpoint": f"10.100.0.{index}"}]}
        for index, name in enumerate(names, 1)
    ]
    fleet_path = Path(WORK_DIRECTORY, "fleet.toml")
    fleet_path.write_text(format_toml({"link": [{"name": "mesh", "type": "udp", "interface": "mesh"}], "node": nodes}))
    run_command(program, "fleet", fleet_path)
    (OUTPUT_DIRECTORY / "revoked.keys").unlink(missing_ok=True)
    return {name: (OUTPUT_DIRECTORY / name / "private.key").read_text() for name in names}


def run_scenario():
    previous_directory = os.environ.get("PREVIOUS_BIN_DIRECTORY")
    previous_program = Path(previous_directory, "kestrel") if previous_directory else KESTREL
    generate_fleet(NAMES[:2], previous_program)
    backup_directory = Path(WORK_DIRECTORY, "post-1.bak")
    shutil.copytree(OUTPUT_DIRECTORY / "post-1", backup_directory)
    previous_keys = generate_fleet(NAMES, previous_program)
    if not IS_CONTROL:
        backup_directory.rename(OUTPUT_DIRECTORY / backup_directory.name)
    keys = generate_fleet(NAMES, KESTREL)
    return [f"the private key of {name} was replaced" for name in NAMES if keys[name] != previous_keys[name]]


run_case(run_scenario)
