#!/bin/sh
# A log download in unaligned datagrams above the tunnel's MTU yields to live video.
exec "$(dirname "$0")/overload-mavlink-log-download-stops-video.py" --fragmented "$@"
