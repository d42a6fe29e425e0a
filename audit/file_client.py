"""Sends files with `kestrel send`, and records and deletes those that appear in the inbox directory."""

import functools
import hashlib
import os
import random
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from audit.plan import Plan, Transfer
from audit.record import append_event, is_stop_requested, read_events

FILE_INTERVAL_S = 2
SCAN_INTERVAL_S = 0.1
MAX_FILE_SIZES = (0, 1000, 100_000, 100_000, 2_000_000)
REPEAT_PROBABILITY = 0.2


def send_file(transfer: Transfer, path: Path, log_path: Path) -> bool:
    start = time.monotonic_ns()
    result = subprocess.run(["kestrel", "send", "--json", "--to", transfer.receiver, path], capture_output=True)
    output = (result.stdout + result.stderr)[-500:].decode(errors="replace") if result.returncode else ""
    fields = {"name": path.name, "status": result.returncode, "output": output}
    append_event(log_path, operation="send", start=start, end=time.monotonic_ns(), **fields)
    return result.returncode == 0


def send_files(transfer: Transfer, directory: Path) -> None:
    """Sends some files twice. After a power loss, it resumes the file that it was sending."""
    log_path, source_directory = directory / f"{transfer.name}.sent", directory / f"{transfer.name}.source"
    source_directory.mkdir(exist_ok=True)
    names = [event["name"] for event in read_events(log_path) if event["operation"] == "create"]
    while True:
        if names and (path := source_directory / names[-1]).exists():
            for _ in range(1 + (random.random() < REPEAT_PROBABILITY)):
                while not send_file(transfer, path, log_path):
                    time.sleep(FILE_INTERVAL_S)
                time.sleep(FILE_INTERVAL_S)
            path.unlink()
        if is_stop_requested(directory):
            break
        names.append(f"{len(names)}.log")
        size = random.randint(0, random.choice(MAX_FILE_SIZES))
        content = random.randbytes(size) + bytes(random.choice((0, size)))  # Zeros become holes.
        (source_directory / names[-1]).write_bytes(content)
        append_event(log_path, operation="create", name=names[-1], sha256=hashlib.sha256(content).hexdigest())
    (directory / f"{transfer.name}.drained").touch()


def consume_files(inbox_directory: Path, log_path: Path) -> None:
    while True:
        for path in inbox_directory.glob("*"):
            digest = hashlib.sha256(path.read_bytes()).hexdigest()
            append_event(log_path, operation="read", name=path.name, sha256=digest, end=time.monotonic_ns())
            path.unlink()
            descriptor = os.open(inbox_directory, os.O_RDONLY)
            os.fsync(descriptor)
            os.close(descriptor)
            append_event(log_path, operation="delete", name=path.name, end=time.monotonic_ns())
        time.sleep(SCAN_INTERVAL_S)


def build_file_tasks(plan: Plan, node: str, directory: Path) -> list[Callable[[], None]]:
    tasks: list[Callable[[], None]] = []
    for transfer in plan.transfers:
        if transfer.sender == node:
            tasks.append(functools.partial(send_files, transfer, directory))
        if transfer.receiver == node:
            inbox_directory = Path(plan.nodes[node].inbox_directory) / transfer.sender
            tasks.append(functools.partial(consume_files, inbox_directory, directory / f"{transfer.name}.received"))
    return tasks
