#!/usr/bin/env python3
"""Multicast voice is discarded on an idle 20 Mbit/s mesh after the delay toward the vehicles rises from 20 to 120 ms.

--control leaves the link unchanged.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from lib.harness import BIN_DIRECTORY, run_test

SCENARIO = """
duration_s = 30
group = [{ name = "vehicle", count = 2, media = ["mesh"] }, { name = "post", media = ["mesh"] }]
medium = [{ name = "mesh", type = "shared", rate_kbit = 20000, delay_ms = 20, jitter_ms = 2, broadcast = true }]
[[flow]]
class = "voice"
from = "vehicle"
to = ["vehicle","post"]
rate_hz = 50
payload_bytes = 60
pairs = 1
addressing = "multicast"
[[flow]]
class = "command"
from = "post"
to = "vehicle"
rate_hz = 50
payload_bytes = 23
"""
TRIGGER = """
[[event]]
at_s = 6
action = "set"
medium = "mesh"
delay_ms = 120
direction = "rx"
nodes = "vehicle"
"""
METRIC, MIN_RATIO = "voice.worst_on_time_ratio", 0.85


def check_delivery():
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario_path.write_text(SCENARIO + ("" if "--control" in sys.argv else TRIGGER))
        command = [BIN_DIRECTORY / "kestrel-lab", "run", scenario_path, "--quiet", "--json", report_path, *sys.argv[1:]]
        result = subprocess.run([part for part in command if part != "--control"], capture_output=True, text=True)
        assert report_path.exists(), result.stderr
        metrics = json.loads(report_path.read_text())["metrics"]
    suffixes = (".worst_on_time_ratio", ".max_blackout_ms", ".late_count")
    print({key: round(value, 3) for key, value in metrics.items() if key.endswith(suffixes)})
    return [f"{METRIC} is {metrics[METRIC]:.3f}, below {MIN_RATIO}"] if metrics[METRIC] < MIN_RATIO else []


run_test(check_delivery)
