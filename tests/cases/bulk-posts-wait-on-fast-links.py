#!/usr/bin/env python3
"""Posts to a peer with fast links must not wait for a measurement of the rate that their waiting prevents.

Runs pair-clear with real daemons, because the simulator's client does not wait before the admission. It offers 1,144
messages.
"""

import re
import subprocess
from pathlib import Path

from lib.harness import BIN_DIRECTORY, run_test

SCENARIO_PATH = Path(__file__).resolve().parents[2] / "scenarios/pair-clear.toml"
MIN_CONFIRMED_COUNT = 1100


def check_confirmed_count():
    command = [BIN_DIRECTORY / "kestrel-lab", "run", SCENARIO_PATH]
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    match = re.search(r"confirmed_count (\d+)", output)
    assert match, output
    count = int(match[1])
    return [f"{count} messages were confirmed, expected {MIN_CONFIRMED_COUNT}"] * (count < MIN_CONFIRMED_COUNT)


run_test(check_confirmed_count)
