#!/usr/bin/env python3
"""Commands stop for many seconds after the delay of an idle, lossless LTE link rises from 35 to 71 ms within 30 s.

Eight vehicles each have their own link. --control leaves the delay unchanged.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from lib.harness import BIN_DIRECTORY, run_test

SCENARIO = """
duration_s = 45
group = [{ name = "vehicle", count = 8, media = ["lte"] }, { name = "post", media = ["lte"] }]
medium = [{ name = "lte", type = "access", wired = "post", rate_kbit = 10000, delay_ms = 35, jitter_ms = 8 }]
flow = [{ class = "command", from = "post", to = "vehicle", rate_hz = 50, payload_bytes = 23 }]
"""
TRIGGER = "".join(
    f'[[event]]\nat_s = {3 + index / 4}\naction = "set"\nmedium = "lte"\ndelay_ms = {35 + 0.3 * (index + 1):.1f}\n'
    for index in range(120)
)
METRIC, MAX_BLACKOUT_MS = "command.max_blackout_ms", 1000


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
