#!/usr/bin/env python3
"""Half of the multicast voice is lost on an idle 50 Mbit/s mesh without broadcasts after its delay rises from 35 to 60
ms and one talker's then changes to 45 ms with 20 ms of jitter.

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
group = [{ name = "vehicle", count = 3, media = ["mesh"] }, { name = "post", media = ["mesh"] }]
medium = [{ name = "mesh", type = "shared", rate_kbit = 50000, delay_ms = 35, jitter_ms = 5 }]
[[flow]]
class = "voice"
from = "vehicle"
to = ["vehicle","post"]
rate_hz = 50
payload_bytes = 60
pairs = 2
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
delay_ms = 60
[[event]]
at_s = 10
action = "set"
medium = "mesh"
delay_ms = 45
jitter_ms = 20
nodes = "vehicle-1"
"""
METRIC, MIN_RATIO = "voice.worst_on_time_ratio", 0.7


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
