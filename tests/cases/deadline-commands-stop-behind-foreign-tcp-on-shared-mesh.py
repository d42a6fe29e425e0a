#!/usr/bin/env python3
"""Commands to four vehicles stop for seconds while another program uploads over their 2 Mbit/s mesh.

--control leaves the upload out.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from lib.harness import BIN_DIRECTORY, run_test

SCENARIO = """
duration_s = 25
group = [{ name = "vehicle", count = 4, media = ["mesh"] }, { name = "post", media = ["mesh"] }]
medium = [{ name = "mesh", type = "shared", rate_kbit = 2000, delay_ms = 20, jitter_ms = 3, buffer_bytes = 250000 }]
[[flow]]
class = "command"
from = "post"
to = "vehicle"
rate_hz = 50
payload_bytes = 23
"""
TRIGGER = """
[[flow]]
class = "default"
name = "foreign"
bypass = "mesh"
from = "vehicle-1"
to = "post"
start_s = 5
"""
METRIC, MAX_BLACKOUT_MS = "command.max_blackout_ms", 1200


def check_delivery():
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario_path.write_text(SCENARIO + ("" if "--control" in sys.argv else TRIGGER))
        command = [BIN_DIRECTORY / "kestrel-lab", "run", scenario_path, "--quiet", "--json", report_path, *sys.argv[1:]]
        result = subprocess.run([part for part in command if part != "--control"], capture_output=True, text=True)
        assert report_path.exists(), result.stderr
        metrics = json.loads(report_path.read_text())["metrics"]
    suffixes = (".worst_on_time_ratio", ".max_blackout_ms", ".late_count", ".stall_count")
    print({key: round(value, 3) for key, value in metrics.items() if key.endswith(suffixes)})
    return [f"{METRIC} is {metrics[METRIC]:.0f}"] if metrics[METRIC] > MAX_BLACKOUT_MS else []


run_test(check_delivery)
