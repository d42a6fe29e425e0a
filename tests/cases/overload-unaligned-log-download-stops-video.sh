#!/bin/sh
# A log download that is not aligned to datagrams yields to live video.
exec "$(dirname "$0")/overload-mavlink-log-download-stops-video.py" --unaligned "$@"
