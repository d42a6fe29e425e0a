#!/bin/sh
# Commands must stay on time while the rate of the only link falls under video.
exec "${BIN_DIRECTORY:-build/release/bin}/kestrel-lab" compare "$(dirname "$0")/../../scenarios/video-intra-refresh.toml" --seeds 4
