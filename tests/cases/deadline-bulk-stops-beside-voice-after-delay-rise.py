#!/usr/bin/env python3
"""Bulk stops beside one voice stream on a lossless 20 Mbit/s link after its delay rises from 10 to 85 ms.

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
medium = [{ name = "mesh", type = "shared", rate_kbit = 20000, delay_ms = 10, jitter_ms = 5 }]
[[flow]]
class = "voice"
from = "vehicle"
to = "post"
rate_hz = 50
payload_bytes = 172
[[flow]]
class = "bulk"
from = "vehicle"
to = "post"
message_bytes = 50000
rate_kbit = 3000
"""
TRIGGER = """
[[event]]
at_s = 6
action = "set"
medium = "mesh"
delay_ms = 85
"""
METRIC, MIN_KBIT = "bulk.goodput_kbit", 2000


def check_delivery():
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario_path.write_text(SCENARIO + ("" if "--control" in sys.argv else TRIGGER))
        command = [BIN_DIRECTORY / "kestrel-lab", "run", scenario_path, "--quiet", "--json", report_path, *sys.argv[1:]]
        result = subprocess.run([part for part in command if part != "--control"], capture_output=True, text=True)
        assert report_path.exists(), result.stderr
        metrics = json.loads(report_path.read_text())["metrics"]
    suffixes = (".worst_on_time_ratio", ".max_blackout_ms", ".late_count", ".goodput_kbit")
    print(
        {key: round(value, 3) for key, value in metrics.items() if key.endswith(suffixes) or ".drop_" in key and value}
    )
    return [f"{METRIC} is {metrics[METRIC]:.3f}, below {MIN_KBIT}"] if metrics[METRIC] < MIN_KBIT else []


run_test(check_delivery)
