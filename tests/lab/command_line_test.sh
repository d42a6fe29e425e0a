#!/bin/bash
# Checks the exit statuses, the output files and the determinism of kestrel-lab.
# Usage: command_line_test.sh KESTREL_LAB SCENARIO_DIRECTORY
set -euo pipefail
lab=$1
scenarios=$2
output_directory=$(mktemp -d)
trap 'rm -r "$output_directory"' EXIT
cd "$output_directory"

expect_status() {
  local expected_status=$1 status=0
  shift
  "$lab" "$@" >output.txt 2>&1 || status=$?
  if [[ $status != "$expected_status" ]]; then
    cat output.txt
    echo "kestrel-lab $*: exit status $status, expected $expected_status"
    exit 1
  fi
}

mixed=("$scenarios/fault-restarts.toml" --duration 7 --set 'expect={}')
expect_status 0 simulate "${mixed[@]}" --json first.json --html report.html
expect_status 0 simulate "${mixed[@]}" --json second.json --timeline --events --status drone-1:post-1
grep -q 'drone-1>post-1 peer' output.txt
cmp first.json second.json
grep -q '<svg' report.html
expect_status 0 simulate "${mixed[@]}" --json third.json --seed 2
if diff -q <(grep -v '"seed"' first.json) <(grep -v '"seed"' third.json); then
  echo "seeds 1 and 2 gave the same results"
  exit 1
fi

expect_status 1 simulate "$scenarios/pair-smoke.toml" --duration 3 --set 'medium.*.loss=1'
expect_status 2 simulate "$scenarios/pair-smoke.toml" --set medium.mesh.los=1
expect_status 2 simulate "$scenarios/pair-smoke.toml" --status nobody-1
expect_status 2 simulate missing.toml

expect_status 0 sweep "$scenarios/load-sweep.toml" --duration 7 --set 'expect={}' --pairs 2,8 --jobs 2 \
  --svg sweep.svg --table sweep.md
grep -q '^| naive  *|  *8 |' sweep.md
grep -q '>kestrel<' sweep.svg

"$lab" incident serial-radio --seed 3 >incident.toml
short=(--duration 4 --set 'expect={}')
expect_status 0 simulate incident.toml "${short[@]}" --json first.json
expect_status 0 simulate serial-radio --seed 3 "${short[@]}" --json second.json
cmp first.json second.json

pair=(incident.toml "${short[@]}" --seeds 3 --jobs 2 --cache cache --baseline "$lab")
expect_status 0 compare "${pair[@]}" --baseline-set medium.radio.loss=1 --json runs.json
grep -q '^incident  *0 of 3 runs failed, baseline 0; .*better: command' output.txt
cp output.txt uncached.txt
expect_status 0 compare "${pair[@]}" --baseline-set medium.radio.loss=1
cmp output.txt uncached.txt
expect_status 1 compare serial-radio --duration 4 --seeds 2 --report --set medium.radio.loss=1
grep -q 'FAIL control.max_gap_ms in 2 of 2, seeds 1000001 1000002' output.txt
expect_status 2 compare serial-radio --set medium.radio.los=1
expect_status 0 compare "${pair[@]}" --tolerance command.on_time_ratio=0
expect_status 1 compare "${pair[@]}" --tolerance command.p50_ms=1 --baseline-set medium.radio.rate_kbit=1000
