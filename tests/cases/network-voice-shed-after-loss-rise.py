#!/usr/bin/env python3
"""Multicast voice is shed on a 1 Mbit/s broadcast mesh after the vehicles' transmissions start to lose 30%.
A serial radio also carries the commands.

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
group = [{ name = "vehicle", count = 5, media = ["mesh", "radio"] }, { name = "post", media = ["mesh", "radio"] }]
medium = [{ name = "mesh", type = "shared", rate_kbit = 1000, delay_ms = 10, jitter_ms = 5, broadcast = true },
  { name = "radio", type = "serial", hub = "post-1", rate_kbit = 64, delay_ms = 10 }]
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
loss = 0.3
direction = "tx"
nodes = "vehicle"
"""
METRIC, MIN_RATIO = "voice.worst_on_time_ratio", 0.95


def check_delivery():
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario_path.write_text(SCENARIO + ("" if "--control" in sys.argv else TRIGGER))
        command = [BIN_DIRECTORY / "kestrel-lab", "run", scenario_path, "--quiet", "--json", report_path, *sys.argv[1:]]
        result = subprocess.run([part for part in command if part != "--control"], capture_output=True, text=True)
        assert report_path.exists(), result.stderr
        metrics = json.loads(report_path.read_text())["metrics"]
    suffixes = (".worst_on_time_ratio", ".max_blackout_ms", ".late_count")
    print(
        {key: round(value, 3) for key, value in metrics.items() if key.endswith(suffixes) or ".drop_" in key and value}
    )
    return [f"{METRIC} is {metrics[METRIC]:.3f}, below {MIN_RATIO}"] if metrics[METRIC] < MIN_RATIO else []


run_test(check_delivery)
