#!/bin/sh
# In 4 simulated seeds, unicast voice must keep arriving after a lossless mesh's jitter rises from 10 to 50 ms.
scenario_path=$(mktemp --suffix .toml)
trap 'rm -f "$scenario_path"' EXIT
cat >"$scenario_path" <<'END'
duration_s = 30
group = [{ name = "vehicle", count = 4, media = ["mesh"] }, { name = "post", media = ["mesh"] }]
flow = [
  { class = "command", from = "post", to = "vehicle", rate_hz = 50, payload_bytes = 23 },
  { class = "voice", from = "post", to = "vehicle", rate_hz = 50, payload_bytes = 60 },
]
[[medium]]
name = "mesh"
type = "shared"
rate_kbit = 10000
delay_ms = 35
jitter_ms = 10
broadcast = true
node_queues = true
[[event]]
at_s = 6
action = "set"
medium = "mesh"
direction = "tx"
jitter_ms = 50
[expect]
"voice.worst_on_time_ratio" = { min = 0.995 }
END
"${BIN_DIRECTORY:-build/release/bin}/kestrel-lab" compare --seeds 4 --jobs 2 "$scenario_path"
