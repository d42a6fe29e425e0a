#!/bin/sh
# After the post restarts, a vehicle whose only uplink takes 590 ms must get commands within 2.5 s, on each of 12 seeds.
exec "${BIN_DIRECTORY:-build/release/bin}/kestrel-lab" compare "$(dirname "$0")/../../scenarios/restart-slow-uplink.toml" --seeds 12
