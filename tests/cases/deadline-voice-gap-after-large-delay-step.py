#!/usr/bin/env python3
"""Voice stops for 1 to 1.8 s after the delay of a lossless 2 Mbit/s link rises from 30 to 500 ms.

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
group = [{ name = "vehicle", count = 1, media = ["mesh"] }, { name = "post", media = ["mesh"] }]
medium = [{ name = "mesh", type = "shared", rate_kbit = 2000, delay_ms = 30, jitter_ms = 3 }]
[[flow]]
class = "voice"
from = "vehicle"
to = "post"
rate_hz = 50
payload_bytes = 60
"""
TRIGGER = """
[[event]]
at_s = 6
action = "set"
medium = "mesh"
delay_ms = 500
"""
METRIC, MAX_BLACKOUT_MS = "voice.max_blackout_ms", 900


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
    return [f"{METRIC} is {metrics[METRIC]:.0f}"] if metrics[METRIC] > MAX_BLACKOUT_MS else []


run_test(check_delivery)
