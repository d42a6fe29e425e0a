#!/usr/bin/env python3
"""Two drones' relayed commands miss their deadline beside their own uploads, after the jitter rises to 10 ms.

--control leaves the uploads out.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from lib.harness import BIN_DIRECTORY, run_test

SCENARIO = """
duration_s = 30
settle_s = 5
group = [
  { name = "drone", count = 2, media = ["mesh"], bulk_max_bytes = 3_000_000 },
  { name = "vehicle", media = ["mesh"] },
  { name = "post", media = ["mesh"] },
]
peering = [{ nodes = "vehicle", peers = ["drone", "post"] }]
event = [{ at_s = 6, action = "set", medium = "mesh", jitter_ms = 10 }]
[[medium]]
name = "mesh"
type = "access"
wired = "vehicle"
rate_kbit = 1500
delay_ms = 12
jitter_ms = 1
hears = [{ nodes = "vehicle", peers = ["drone", "post"] }]
[[flow]]
class = "command"
from = "drone"
to = "post"
rate_hz = 50
payload_bytes = 23
"""
TRIGGER = """
[[flow]]
class = "bulk"
from = "drone"
to = "post"
message_bytes = 10000
"""
METRIC, MIN_RATIO = "command.on_time_ratio", 0.985


def check_delivery():
    with tempfile.TemporaryDirectory() as directory:
        scenario_path, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario_path.write_text(SCENARIO + ("" if "--control" in sys.argv else TRIGGER))
        command = [BIN_DIRECTORY / "kestrel-lab", "run", scenario_path, "--quiet", "--json", report_path, *sys.argv[1:]]
        result = subprocess.run([part for part in command if part != "--control"], capture_output=True, text=True)
        assert report_path.exists(), result.stderr
        metrics = json.loads(report_path.read_text())["metrics"]
    suffixes = (".worst_on_time_ratio", ".max_blackout_ms", ".late_count", ".stall_count", ".queue_p999_ms")
    print({key: round(value, 3) for key, value in metrics.items() if key.endswith(suffixes)})
    return [f"{METRIC} is {metrics[METRIC]:.3f}"] if metrics[METRIC] < MIN_RATIO else []


run_test(check_delivery)
