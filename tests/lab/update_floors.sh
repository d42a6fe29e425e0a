#!/bin/bash
# Rewrites floors.txt from ten seeds of every scenario in simulations.txt, or of the named ones.
# Usage: update_floors.sh KESTREL_LAB [SCENARIO_NAME...]
set -euo pipefail
directory=$(dirname "$0")
names=("${@:2}")
((${#names[@]} > 0)) || mapfile -t names < <(grep -oE '^[a-z0-9-]+' "$directory/simulations.txt")
paths=()
for name in "${names[@]}"; do
  path=$directory/../../scenarios/$name.toml
  [[ ! -f $path ]] || paths+=("$path")
done
"$1" compare "${paths[@]}" --seeds "${SEED_COUNT:-10}" --floors "$directory/floors.txt" --update-floors
