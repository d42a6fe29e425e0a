#!/bin/sh
# A mission upload does not make signed stick input late.
exec "$(dirname "$0")/deadline-sticks-lost-during-mission-upload.py" --signed "$@"
