#!/usr/bin/env python3
"""Group voice loses packets for as long as a lossless mesh's jitter stays at 50 ms, although the link is fast for
voice.

--control leaves the jitter at 10 ms.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from lib.harness import BIN_DIRECTORY, run_test

SCENARIO = """
duration_s = 30
group = [{ name = "vehicle", count = 4, media = ["mesh"] }, { name = "post", media = ["mesh"] }]
flow = [
  { class = "command", from = "post", to = "vehicle", rate_hz = 50, payload_bytes = 23 },
  { class = "voice", from = "post", to = "vehicle", rate_hz = 50, payload_bytes = 60, addressing = "multicast" },
]
[[medium]]
name = "mesh"
type = "shared"
rate_kbit = 10000
delay_ms = 35
jitter_ms = 10
broadcast = true
node_queues = true
"""
TRIGGER = """
[[event]]
at_s = 6
action = "set"
medium = "mesh"
direction = "tx"
jitter_ms = 50
"""
METRIC, MIN_RATIO = "voice.worst_on_time_ratio", 0.995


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
    return [f"{METRIC} is {metrics[METRIC]:.3f}"] if metrics[METRIC] < MIN_RATIO else []


run_test(check_delivery)
