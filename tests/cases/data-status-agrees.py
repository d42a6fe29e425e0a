#!/usr/bin/env python3
"""The sender's P1 state and predicted miss ratio must agree with the commands that the receiver delivers.

Requires root and BIN_DIRECTORY. Exits with 1 if P1 is holding in over half of the samples while over 1% of the
commands are missed, or if the median prediction differs from the measured miss ratio by over 0.25.
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time

SCENARIO = """
description = "Commands on a lossless link with 58 ms of delay and 6 ms of jitter"
seed = 701
duration_s = 60
group = [{ name = "rover", media = ["lte"] }, { name = "base", media = ["lte"] }]
medium = [{ name = "lte", type = "access", wired = "base", rate_kbit = 9000, delay_ms = 58, jitter_ms = 6 }]
flow = [{ class = "command", from = "rover", to = "base", rate_hz = 40, payload_bytes = 30 }]
"""
SAMPLE_COUNT = 30
os.environ.setdefault("KESTREL_LAB_NAME", f"case{os.getpid()}")


def run_lab(*arguments, check=True):
    command = [os.environ["BIN_DIRECTORY"] + "/kestrel-lab", *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=check).stdout


def get_status(node):
    return json.loads(run_lab("exec", node, "kestrel", "status", "--json"))


def get_receiver_counts():
    commands = get_status("base-1")["classes"]["command"]
    return commands["delivered_packets"], commands["dropped_packets"].get("late", 0)


with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario_file:
    scenario_file.write(SCENARIO)
    scenario_file.flush()
    try:
        run_lab("up", scenario_file.name, "--traffic")
    except subprocess.CalledProcessError:
        sys.exit(2)
    try:
        time.sleep(20)
        start_counts, holding_count, predictions = get_receiver_counts(), 0, []
        for _ in range(SAMPLE_COUNT):
            time.sleep(1)
            status = get_status("rover-1")
            holding_count += status["promises"][0]["state"] == "holding"
            predictions.append(status["peers"][0]["predicted_command_miss_ratio"])
        delivered_count, late_count = (
            end - start for start, end in zip(start_counts, get_receiver_counts(), strict=False)
        )
    finally:
        run_lab("down", check=False)

miss_ratio = late_count / max(1, delivered_count + late_count)
predicted_miss_ratio = statistics.median(predictions)
print(
    f"miss_ratio={miss_ratio:.4f} predicted_miss_ratio={predicted_miss_ratio:.4f} "
    f"holding_count={holding_count}/{SAMPLE_COUNT}"
)
if miss_ratio > 0.01 and holding_count > SAMPLE_COUNT / 2:
    sys.exit("expected the P1 state warning or failing at miss_ratio > 0.01")
if abs(predicted_miss_ratio - miss_ratio) > 0.25:
    sys.exit("expected predicted_miss_ratio within 0.25 of miss_ratio")
