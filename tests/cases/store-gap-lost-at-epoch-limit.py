#!/usr/bin/env python3
"""Promise (docs/bulk.md): if the sender returns with an old copy of its files, the gap is marked.

Runs the seed of the random bulk test in which a restored sender with over 1,024 epochs retries its messages before the
first contact. It runs in virtual time, and needs the program bulk_test. --control runs the next seed.
"""

import os
import subprocess

from lib.harness import BIN_DIRECTORY, run_test
from lib_store import IS_CONTROL

SEED = 5986


def check_gap():
    seeds = {"KESTREL_BULK_FIRST_SEED": str(SEED + IS_CONTROL), "KESTREL_BULK_SEED_COUNT": "1"}
    result = subprocess.run(
        [BIN_DIRECTORY / "bulk_test", "--gtest_filter=BulkRandomFaultTest.AlsoWith*"],
        env={**os.environ, **seeds},
        capture_output=True,
        text=True,
        check=False,
    )
    is_unmarked = "a lost message left no mark" in result.stdout
    assert is_unmarked or result.returncode == 0, result.stdout
    return ["a confirmed message is lost, and the next has no gap mark"] * is_unmarked


run_test(check_gap)
