#!/usr/bin/env python3
"""Promises: the manual's "Sensor records" loop stores each record.

Runs the loop of docs/recipes.md as written, restarts the receiving daemon, and posts a second record. The loop must
store it, or at least exit with a failure. --control leaves the restart out.
"""

import os
import time
from pathlib import Path

from lib.harness import run_command, run_test, wait_until
from lib_clients import IS_CONTROL, MESH, Lab, build_pair_scenario

RECIPES_PATH = Path(__file__).resolve().parents[2] / "docs/recipes.md"


def check_loop():
    script = RECIPES_PATH.read_text().split("## Sensor records")[1].split("```sh")[2].split("```")[0]
    with Lab(build_pair_scenario(MESH)) as lab:
        drone, post = lab.get_pair()
        loop = post.start_process(
            "sh", "-c", script, cwd=lab.directory, env={**os.environ, "KESTREL_SOCKET": post.socket_path}
        )

        def post_record(text):
            run_command(
                "curl",
                "-fsS",
                "--unix-socket",
                drone.socket_path,
                "--data-binary",
                text,
                "http://localhost/v1/outbox/post-1/weather",
            )

        def count_records():
            return len(list(lab.directory.glob("record-*")))

        post_record("wind_kmh=42")
        wait_until(count_records, 10, "the first record")
        time.sleep(1)
        if not IS_CONTROL:
            post.restart_daemon()
        post_record("wind_kmh=43")
        wait_until(lambda: count_records() == 2, 15)
        print(f"{count_records()} of 2 records; exit status of the loop: {loop.poll()}")
        return ["expected 2 records or a failure, got 1 record and exit status 0"] * (
            count_records() < 2 and not loop.poll()
        )


run_test(check_loop)
