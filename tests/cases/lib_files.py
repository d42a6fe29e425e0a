"""Helpers for the file transfer cases. They extend lib.harness."""

import contextlib
import hashlib
import json
import os
import subprocess
import sys
import threading
from pathlib import Path

from lib.harness import Fleet

IS_CONTROL = "--control" in sys.argv[1:]
MIB = 1 << 20


@contextlib.contextmanager
def start_star(receiver_count=1, disk_mib=256, bulk_options=None, prepare_nodes=None, **link_options):
    """Yields (fleet, sender, *receivers). prepare_nodes(fleet, sender, *receivers) runs before the daemons start."""
    names = ["receiver"] if receiver_count == 1 else [f"receiver{index}" for index in range(receiver_count)]
    with Fleet(["sender", *names], disk_mib=disk_mib) as fleet:
        sender, *receivers = fleet.nodes.values()
        for receiver in receivers:
            fleet.add_peering(sender, receiver)
            fleet.set_link("mesh", sender, receiver, **link_options)
            get_outbox(sender, receiver).mkdir(parents=True)
        for node in fleet.nodes.values():
            node.bulk_options.update(bulk_options or {})
        if prepare_nodes:
            prepare_nodes(fleet, sender, *receivers)
        fleet.start_daemons()
        for receiver in receivers:
            sender.wait_for_peer(receiver)
        yield fleet, sender, *receivers


def get_outbox(sender, receiver):
    return Path(sender.bulk_options["outbox_directory"], receiver.name)


def get_inbox(receiver, sender):
    return Path(receiver.bulk_options["inbox_directory"], sender.name)


def get_work_directory(receiver):
    return Path(receiver.bulk_options["inbox_directory"], ".kestrel")


def list_files(directory):
    return sorted(Path(parent, name) for parent, _, names in os.walk(directory) for name in names)


def get_partial_sizes(receiver, sender):
    """Returns the sizes of the unfinished files of sender, largest first."""
    sizes = []
    for path in list_files(get_work_directory(receiver) / sender.name):
        with contextlib.suppress(FileNotFoundError):
            sizes.append(path.stat().st_size)
    return sorted(sizes, reverse=True)


def get_partial_bytes(receiver, sender):
    return max(get_partial_sizes(receiver, sender), default=0)


def get_sent_bytes(node):
    return sum(node.request_json("GET", "/v1/status")[1]["links"][0]["sent_bytes"].values())


def write_file(path, content):
    """Writes to a dot name and renames it, as docs/files.md recommends. Returns path."""
    path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = path.with_name(".writing")
    temporary_path.write_bytes(content)
    temporary_path.rename(path)
    return path


def compute_sha256(content):
    return hashlib.sha256(content).hexdigest()


def print_log_lines(node, *keywords, max_count=6):
    lines = node.log_path.read_text(errors="backslashreplace").splitlines()
    for line in [line for line in lines if any(keyword in line for keyword in keywords)][-max_count:]:
        print(f"{node.name} log: {line[:300]}")


class SendCommand:
    """One `kestrel --json send` process. As a context manager, it kills the process on exit."""

    def __init__(self, sender, receiver, *arguments):
        self.events = []
        self.process = subprocess.Popen(
            sender.get_cli_command("--json", "send", "--to", receiver.name, *arguments),
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        self.reader = threading.Thread(target=self.read_events, daemon=True)
        self.reader.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_process()

    def read_events(self):
        for line in self.process.stdout:
            self.events.append(json.loads(line))

    def get_events(self, event_type):
        return [event for event in self.events if event.get("event") == event_type]

    def get_last_event(self):
        return self.events[-1] if self.events else None

    def wait_for_exit(self, timeout_s):
        """Returns the exit status, or None if the process still runs after timeout_s."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(timeout_s)
            self.reader.join()
        return self.process.returncode

    def kill_process(self):
        self.process.kill()
        self.process.wait()
