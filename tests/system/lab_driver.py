"""Drives kestrel-lab as a user would."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
import unittest
import uuid
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("KESTREL_BIN_DIRECTORY", SOURCE_DIRECTORY / "build/release/bin"))
LAB_PROGRAM = BIN_DIRECTORY / "kestrel-lab"
PAIR_SCENARIO = Path(__file__).with_name("pair.toml").resolve()
TIMEOUT_S = 120
SKIP_STATUS = 77


def wait_until(condition, description):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {TIMEOUT_S} s: {description}")
        time.sleep(0.05)


def run_program(*arguments, check=True, **options):
    result = subprocess.run(
        list(map(str, arguments)),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=2 * TIMEOUT_S,
        **options,
    )
    if check and result.returncode != 0:
        raise AssertionError(f"{result.args} exited with {result.returncode}:\n{result.stdout}\n{result.stderr}")
    return result


def run_scenario(addition, *options, check=True):
    """Runs the pair scenario with `addition` appended. Returns the completed process and the metrics."""
    with tempfile.TemporaryDirectory() as directory:
        scenario, report = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario.write_text(PAIR_SCENARIO.read_text() + addition)
        result = run_program(LAB_PROGRAM, "run", scenario, "--json", report, *options, check=check)
        return result, json.loads(report.read_text())["metrics"]


class Fleet(contextlib.ExitStack):
    """The pair scenario's fleet without its traffic, up for the duration of a `with` block."""

    def __init__(self, *options, scenario=PAIR_SCENARIO):
        super().__init__()
        self.scenario = scenario
        self.options = options
        self.environment = {**os.environ, "KESTREL_LAB_NAME": f"test-{uuid.uuid4()}"}

    def __enter__(self):
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.process = self.start_command("up", self.scenario, "--foreground", *self.options)
        wait_until(
            lambda: self.process.poll() is not None or self.run_command("nodes", check=False).returncode == 0,
            "the fleet did not start",
        )
        return self

    def __exit__(self, exception_type, *details):
        try:
            if exception_type is None and self.process.poll() is None:
                self.run_command("down")  # Fails if a daemon crashed.
        finally:
            super().__exit__(exception_type, *details)

    def run_command(self, *arguments, check=True):
        return run_program(LAB_PROGRAM, *arguments, check=check, env=self.environment)

    def start_command(self, *arguments, **options):
        """Starts a process that is terminated at the end of the `with` block."""
        command = [LAB_PROGRAM, *map(str, arguments)]
        process = self.enter_context(
            subprocess.Popen(command, stdin=subprocess.DEVNULL, env=self.environment, **options)
        )
        self.callback(process.terminate)
        return process

    def start_server(self, node, port, *command):
        process = self.start_command("exec", node, *command)
        wait_until(
            lambda: self.run_command("exec", node, "ss", "-Hltun", f"sport = :{port}").stdout,
            f"{command[0]} did not listen on port {port}",
        )
        return process

    def get_status(self, node):
        return json.loads(self.run_command("exec", node, "kestrel", "status", "--json").stdout)

    def ping_post(self, *options, host="post-1"):
        """Returns once five replies have arrived, however many requests that takes."""
        return self.run_command("exec", "drone-1", "ping", "-c5", "-i0.1", f"-w{TIMEOUT_S}", *options, host)

    def wait_for_tunnel(self):
        wait_until(
            lambda: self.run_command("exec", "drone-1", "ping", "-c1", "-W1", "post-1", check=False).returncode == 0,
            "post-1 did not answer a ping",
        )


def exit_if_unsupported():
    script = 'source "$0" && get_missing_lab_requirement'
    requirement = run_program("bash", "-c", script, SOURCE_DIRECTORY / "scripts/common.sh").stdout.strip()
    if requirement:
        print(f"Skipped: network namespaces require {requirement}.")
        sys.exit(SKIP_STATUS)


def run_tests():
    exit_if_unsupported()
    unittest.main(verbosity=2)
