#!/usr/bin/env python3
"""A post must not say that the links are slower than a flowing stream whose usable rate is over twice its rate.

The start of a 4 Mbit/s stream on the links of pair-smoke.toml sheds a few frames, and the post then shows that
reason and the remedy "lower the encoder's bit rate" for several seconds. --control sends 100 kbit/s, which sheds
nothing.
"""

import json
import os
import tempfile
import time

from lib_field import BIN_DIRECTORY, IS_CONTROL, run_test
from lib_lab_clients import run_command

SCENARIO = """
duration_s = 600
group = [
  { name = "drone", media = ["radio", "mesh", "lte", "sat"] },
  { name = "post", media = ["radio", "mesh", "lte", "sat"] },
]
medium = [
  { name = "radio", type = "serial", hub = "post-1", rate_kbit = 64, delay_ms = 10, loss = 0.3 },
  { name = "mesh", type = "shared", rate_kbit = 50000, delay_ms = 20, loss = 0.3 },
  { name = "lte", type = "access", wired = "post", rate_kbit = 20000, delay_ms = 35, jitter_ms = 10, loss = 0.3 },
  {name = "sat", type = "access", wired = "post", rate_kbit = 2000, delay_ms = 300, buffer_bytes = 300000, loss = 0.3},
]
flow = [
  { class = "command", from = "post", to = "drone", rate_hz = 50, payload_bytes = 23 },
  { class = "command", from = "drone", to = "post", rate_hz = 50, payload_bytes = 23 },
  { class = "voice", from = "drone", to = "post", rate_hz = 50, payload_bytes = 60 },
  { class = "position", from = "drone", to = "post", rate_hz = 5, payload_bytes = 200 },
  { class = "video", from = "drone", to = "post", rate_kbit = VIDEO_RATE },
]
""".replace("VIDEO_RATE", "100" if IS_CONTROL else "4000")


def list_streams(value):
    """Returns every object below `value` that has the field `usable_rate_kbit` and a `cause`."""
    if isinstance(value, dict) and "usable_rate_kbit" in value and "cause" in value:
        return [value]
    children = value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()
    return [stream for child in children for stream in list_streams(child)]


def check_reason(stack):
    os.environ["KESTREL_LAB_NAME"] = f"user-{os.getpid()}"
    lab = BIN_DIRECTORY / "kestrel-lab"
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario_file:
        scenario_file.write(SCENARIO)
        scenario_file.flush()
        run_command(lab, "up", scenario_file.name, "--traffic", "--quiet")
    stack.callback(run_command, lab, "down", check=False)
    streams = []
    for _ in range(20):
        time.sleep(1)
        streams += list_streams(json.loads(run_command(lab, "exec", "post-1", "kestrel", "--json", "status").stdout))
    if not streams:
        raise RuntimeError("expected post-1 to list the stream of drone-1")
    false_reports = [
        stream
        for stream in streams
        if (stream["state"], stream["cause"]) == ("flowing", "too_slow")
        and stream["usable_rate_kbit"] > 2 * stream["offered_rate_kbit"]
    ]
    return [f"{len(false_reports)} samples of 20 are like {false_reports[0]}"] if len(false_reports) >= 3 else []


run_test(check_reason)
