"""A drone and a command post on the four links of scenarios/pair-smoke.toml, for file transfers."""

import contextlib
import hashlib
import http.client
import json
import random
import re
import socket
import struct
import subprocess
import tempfile
import tomllib
from pathlib import Path

from lab_driver import SOURCE_DIRECTORY, Fleet, wait_until

SCENARIO_TEXT = (SOURCE_DIRECTORY / "scenarios/pair-smoke.toml").read_text()
MEDIA = tomllib.loads(SCENARIO_TEXT)["medium"]
SENDER, RECEIVER = "drone-1", "post-1"
BLOCK_BYTES = 1 << 20


def write_random_file(path, size, seed=1):
    generator = random.Random(seed)
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb") as file:
        for offset in range(0, size, BLOCK_BYTES):
            file.write(generator.randbytes(min(BLOCK_BYTES, size - offset)))


def compute_hash(path):
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def compute_tree_hashes(directory):
    return {str(path.relative_to(directory)): compute_hash(path) for path in directory.rglob("*") if path.is_file()}


class ApiFleet(Fleet):
    """The fleet of `scenario_text`, with access to each daemon. `files` is a directory for the files to send."""

    def __init__(self, scenario_text):
        super().__init__()
        self.files = Path(self.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        self.scenario = self.files / "scenario.toml"
        self.scenario.write_text(scenario_text)
        self.config_paths = {}
        self.node_configs = {}

    def get_config_path(self, node):
        if node not in self.config_paths:
            self.config_paths[node] = Path(self.run_command("exec", node, "printenv", "KESTREL_CONFIG").stdout.strip())
        return self.config_paths[node]

    def read_node_config(self, node):
        if node not in self.node_configs:
            self.node_configs[node] = tomllib.loads(self.get_config_path(node).read_text())["node"]
        return self.node_configs[node]

    def get_daemon_pid(self, node):
        with socket.socket(socket.AF_UNIX) as client:
            client.connect(self.read_node_config(node)["control_socket"])
            return struct.unpack("3i", client.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]

    def send_request(self, node, method, target, body=None):
        """Returns the response's status, headers and body."""
        with contextlib.closing(http.client.HTTPConnection("localhost")) as connection:
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.connect(self.read_node_config(node)["control_socket"])
            connection.request(method, target, body)
            response = connection.getresponse()
            return response.status, response.headers, response.read()

    def read_file_status(self, node):
        return json.loads(self.send_request(node, "GET", "/v1/files")[2])


class FileFleet(ApiFleet):
    """`inbox` holds what the receiver has from the sender."""

    def __init__(self, store_bytes=1_000_000_000):
        super().__init__(SCENARIO_TEXT.replace("count = 1,", f"count = 1, bulk_max_bytes = {store_bytes},"))
        self.peak_rss_mib = {SENDER: 0.0, RECEIVER: 0.0}

    def __enter__(self):
        super().__enter__()
        for node in (SENDER, RECEIVER):
            self.get_config_path(node)
        self.inbox = Path(self.read_node_config(RECEIVER)["state_directory"], "inbox", SENDER)
        return self

    def record_peak_rss(self, node):
        status = Path(f"/proc/{self.get_daemon_pid(node)}/status").read_text()
        self.peak_rss_mib[node] = max(self.peak_rss_mib[node], int(re.search(r"VmHWM:\s*(\d+)", status)[1]) / 1024)

    def restart_daemon(self, node, *options):
        self.record_peak_rss(node)
        self.run_command("kill", node)
        self.run_command("start", *options, node)
        wait_until(
            lambda: self.run_command("exec", node, "kestrel", "status", check=False).returncode == 0,
            f"{node} did not start",
        )

    def set_links(self, action):
        for medium in MEDIA:
            self.run_command(action, medium["name"])

    def start_send(self, *arguments):
        """Returns the process of `kestrel send --json` and an iterator of its events."""
        command = ("exec", SENDER, "kestrel", "send", "--json", "--to", RECEIVER, *arguments)
        process = self.start_command(*command, stdout=subprocess.PIPE)
        return process, map(json.loads, process.stdout)

    def send_files(self, *arguments):
        """Returns the summary."""
        process, events = self.start_send(*arguments)
        *_, summary = events
        if process.wait() != 0:
            raise AssertionError(f"kestrel send exited with {process.returncode}: {summary}")
        return summary
