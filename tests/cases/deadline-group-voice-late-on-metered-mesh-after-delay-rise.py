#!/usr/bin/env python3
"""Group voice is delivered late after the delay of a metered, lossless mesh rises from 20 to 80 ms within 2 s.

--control leaves the delay unchanged.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from lib.harness import BIN_DIRECTORY, run_test

SCENARIO = """
duration_s = 25
group = [{ name = "v", count = 7, media = ["mesh"] }, { name = "post", media = ["mesh"] }]
[[medium]]
name = "mesh"
type = "shared"
rate_kbit = 10000
delay_ms = 20
jitter_ms = 20
broadcast = true
node_queues = true
metered = true
[[flow]]
class = "voice"
from = "v"
to = ["v", "post"]
addressing = "multicast"
rate_hz = 50
payload_bytes = 60
talk_s = 2
silence_s = 4
[[flow]]
class = "position"
from = "v"
to = ["v", "post"]
addressing = "multicast"
rate_hz = 1
payload_bytes = 300
"""
TRIGGER = "".join(
    f'[[event]]\nat_s = {5 + index / 4}\naction = "set"\nmedium = "mesh"\ndirection = "tx"\n'
    f"delay_ms = {27.5 + 7.5 * index}\n"
    for index in range(8)
)
METRIC, MAX_LATE_COUNT = "voice.late_count", 0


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
    return [f"{METRIC} is {metrics[METRIC]:.0f}"] if metrics[METRIC] > MAX_LATE_COUNT else []


run_test(check_delivery)
