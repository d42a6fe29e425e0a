#!/bin/sh
# A signed log download yields to live video.
exec "$(dirname "$0")/overload-mavlink-log-download-stops-video.py" --signed "$@"
