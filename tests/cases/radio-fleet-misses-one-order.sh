#!/bin/sh
# Each pair of fleet-serial-only must get 99.9% of its orders on time. The scenario's own bound is 99.6%.
scenario_path=$(mktemp)
trap 'rm "$scenario_path"' EXIT
sed 's/^\("orders.worst_on_time_ratio" = \).*/\1{ min = 0.999 }/' \
  "$(dirname "$0")/../../scenarios/fleet-serial-only.toml" > "$scenario_path"
"${BIN_DIRECTORY:-build/release/bin}/kestrel-lab" simulate "$scenario_path" --seed 8
