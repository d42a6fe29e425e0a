#!/bin/sh
# In 16 simulated seeds, commands must not stop for over 1.2 s behind another program's TCP on a slow shared mesh.
scenario_path=$(mktemp --suffix .toml)
trap 'rm -f "$scenario_path"' EXIT
sed 's/max = 2500/max = 1200/' "$(dirname "$0")/../../scenarios/timing-foreign-bursts.toml" >"$scenario_path"
"${BIN_DIRECTORY:-build/release/bin}/kestrel-lab" compare --seeds 16 --jobs 2 "$scenario_path"
