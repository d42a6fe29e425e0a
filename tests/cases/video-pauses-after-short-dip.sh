#!/bin/sh
# Relayed video must resume within 1.5 s of a dip of 0.15 s in its first hop's rate. --control leaves the dips out.
exec "$(dirname "$0")/overload-short-dip-stops-video.py" --strict "$@"
