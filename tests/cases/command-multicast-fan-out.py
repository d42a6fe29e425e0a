#!/usr/bin/env python3
"""Unicast copies of multicast voice or video overload the shared link, and commands miss 80 ms. Uses the simulator."""

import sys

from lib.load import WORK_DIRECTORY, run_lab

VOICE = (
    '{ class = "voice", from = "vehicle", to = ["drone", "vehicle", "post"], rate_hz = 50, payload_bytes = 60, '
    'addressing = "multicast", pairs = 8 }'
)
VIDEO = (
    '{ class = "video", from = "post", to = "vehicle", rate_kbit = 4000, fps = 30, gop_frames = 30, '
    'keyframe_ratio = 5, addressing = "multicast" }'
)
has_failed = False
for name, flow, broadcast in (("voice", VOICE, "false"), ("video", VIDEO, "true")):
    with open(f"{WORK_DIRECTORY}/scenario.toml", "w") as scenario_file:
        scenario_file.write(f"""description = "multicast fan-out"
seed = 1
duration_s = 20
group = [
  {{ name = "drone", count = 1, media = ["mesh"] }},
  {{ name = "vehicle", count = 51, media = ["mesh"] }},
  {{ name = "post", count = 1, media = ["mesh"] }},
]
medium = [{{ name = "mesh", type = "shared", rate_kbit = 50000, delay_ms = 20, \
buffer_bytes = 1_000_000, loss = 0.1, broadcast = {broadcast} }}]
flow = [{{ class = "command", from = "post", to = "drone", rate_hz = 50, payload_bytes = 23 }}, {flow}]
[expect]
"command.worst_on_time_ratio" = {{ min = 0.99 }}
""")
    result = run_lab("simulate", f"{WORK_DIRECTORY}/scenario.toml", check=False)
    print(
        f"class={name} broadcast={broadcast}",
        [line for line in result.stdout.splitlines() if line.startswith("command")],
    )
    has_failed |= result.returncode != 0
sys.exit(has_failed)
