#!/bin/sh
# Commands must flow by satellite after a drone's LTE link fails, also while other drones send video over theirs.
exec "${BIN_DIRECTORY:-build/release/bin}/kestrel-lab" compare --seeds 8 --jobs 2 \
  "$(dirname "$0")/../../scenarios/timing-failover-beside-video.toml"
