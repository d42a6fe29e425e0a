#!/usr/bin/env python3
"""Runs the cases of bugs.toml with real programs, in parallel on separate CPUs. Requires root.

A case exits with 1 if its bug shows, 0 if the promise holds, and otherwise if its setup failed. The exit status is 1 if
a case of a fixed bug does not pass. A case of an open bug is an expected failure, and is only reported.
"""

import argparse
import collections
import os
import queue
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CASE_DIRECTORY = Path(__file__).resolve().parent
CPUS_PER_CASE = 3
TIMEOUT_S = 400
SIMULATION_SEEDS = (1, 2, 3)
# These show their bugs on only some seeds.
WIDER_SEED_CASES = (
    "command-all-peers-wifi",
    "command-many-video-pairs",
    "shared-jitter-delays-commands",
    "shared-jitter-thin-mesh",
    "wifi-fleet-beside-routes",
    "wifi-uploads-beside-pilot",
)
VARIANT_OPTIONS = {
    "realtime-command-burst": "--large",
    "realtime-metered-lte-stale-bound": "--sparse",
    "realtime-uplink-becomes-satellite": "--positions",
}


def load_bugs():
    return tomllib.loads((CASE_DIRECTORY / "bugs.toml").read_text())


def list_case_paths():
    return {path.stem: path for path in CASE_DIRECTORY.glob("*-*.*")}


def list_commands(path, bin_directory):
    if path.suffix == ".toml":
        command = [bin_directory / "kestrel-lab", "simulate", path]
        seeds = range(1, 13) if path.stem in WIDER_SEED_CASES else SIMULATION_SEEDS
        return [command, *([*command, f"--seed={seed}"] for seed in seeds)]
    return [[path], [path, VARIANT_OPTIONS[path.stem]]] if path.stem in VARIANT_OPTIONS else [[path]]


def run_case(path, bin_directory, cpu_groups, log_directory):
    """Returns the first exit status of the case's commands that is not 0, or 0."""
    environment = os.environ | {"BIN_DIRECTORY": str(bin_directory), "PYTHONDONTWRITEBYTECODE": "1"}
    cpu_group = cpu_groups.get()
    try:
        with open(log_directory / f"{path.stem}.log", "w") as log_file:
            for command in list_commands(path, bin_directory):
                prefix = ["taskset", "-c", cpu_group, "timeout", "--kill-after=20", str(TIMEOUT_S)]
                options = {"stdin": subprocess.DEVNULL, "stdout": log_file, "stderr": log_file, "env": environment}
                if status := subprocess.run([*prefix, *command], **options).returncode:
                    return status
        return 0
    finally:
        cpu_groups.put(cpu_group)


def create_cpu_groups():
    cpus, cpu_groups = sorted(os.sched_getaffinity(0)), queue.Queue()
    group_count = max(len(cpus) // CPUS_PER_CASE, 1)
    for index in range(group_count):
        cpu_groups.put(",".join(map(str, cpus[index::group_count])))
    return cpu_groups


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("selectors", nargs="*", help="IDs (LOSS7) or kinds (LOSS); default: all")
    parser.add_argument("--open", action="store_true", help="run only the cases that are expected to fail")
    parser.add_argument("--bin-directory", type=Path, default=Path("build/release/bin"))
    arguments = parser.parse_args()
    bugs = {
        bug_id: bug
        for bug_id, bug in load_bugs().items()
        if not arguments.selectors or {bug_id, bug_id.rstrip("0123456789")} & set(arguments.selectors)
    }
    if not bugs:
        parser.error("no ID or kind matches")
    key = "failing_cases" if arguments.open else "cases"
    entries = [(bug_id, name) for bug_id, bug in bugs.items() for name in bug.get(key, [])]
    paths, cpu_groups = list_case_paths(), create_cpu_groups()
    log_directory, counts = Path(tempfile.mkdtemp(prefix="case-logs-")), collections.Counter()
    with ThreadPoolExecutor(cpu_groups.qsize()) as executor:
        futures = {
            name: executor.submit(run_case, paths[name], arguments.bin_directory.resolve(), cpu_groups, log_directory)
            for name in dict.fromkeys(name for _, name in entries)
        }
        for bug_id, name in entries:
            status = futures[name].result()
            if name in bugs[bug_id].get("failing_cases", []):
                result = {0: "not shown", 1: "shown"}.get(status, "setup failed")
            else:
                result = "FAILED" if status else "passed"
            counts[result] += 1
            print(f"case {bug_id:8} {result:12} {name}", flush=True)
    print(f"{dict(counts)}; the logs are in {log_directory}")
    return counts["FAILED"] > 0


if __name__ == "__main__":
    sys.exit(main())
