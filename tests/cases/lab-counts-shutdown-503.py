#!/usr/bin/env python3
"""Promise: `kestrel-lab run` reports only the API errors that occur during its scenario.

Trigger: the lab's bulk readers still poll while it stops the daemons, which answer 503 for a few milliseconds. With 800
readers whose long polls end at different times, nearly every run has a request in that interval.
"""

import subprocess
import tempfile

from lib.harness import BIN_DIRECTORY, run_test

RUN_COUNT, STREAM_COUNT, DURATION_S = 3, 100, 6
FLOWS = ",".join(
    '{ class = "bulk", from = "vehicle", to = "post", message_bytes = 1000, rate_kbit = 20, zipf = 0.7, '
    f"stop_s = {DURATION_S * (index + 1) / STREAM_COUNT} }}"
    for index in range(STREAM_COUNT)
)
SCENARIO = f"""
duration_s = {DURATION_S}
settle_s = 1
warmup_s = 0
group = [{{ name = "vehicle", count = 8, media = ["mesh"] }}, {{ name = "post", media = ["mesh"] }}]
medium = [{{ name = "mesh", type = "shared", rate_kbit = 50000, delay_ms = 20 }}]
flow = [{FLOWS}]
"""


def test_shutdown():
    violations = []
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario_file:
        print(SCENARIO, file=scenario_file, flush=True)
        command = [BIN_DIRECTORY / "kestrel-lab", "run", scenario_file.name, "--quiet", "--work-directory", "/var/tmp"]
        for seed in range(1, RUN_COUNT + 1):
            result = subprocess.run([*command, f"--seed={seed}"], capture_output=True, text=True)
            assert result.returncode in (0, 1), result.stdout + result.stderr
            if "the daemon is stopping" in result.stdout:
                violations.append(f"seed {seed} counted the 503 of a stopping daemon")
    return violations


run_test(test_shutdown)
