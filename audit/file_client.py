"""Sends files with `kestrel send` or through the outbox, and records and deletes those in the inbox."""

import functools
import hashlib
import os
import random
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from audit.check_files import list_awaited_files
from audit.inbox import list_inbox_files, lock_inbox
from audit.plan import Plan, Transfer
from audit.record import append_event, is_stop_requested, read_events, read_faults

FILE_INTERVAL_S = 2
SCAN_INTERVAL_S = 0.1
MAX_FILE_SIZES = (0, 1000, 100_000, 100_000, 2_000_000)
REPEAT_PROBABILITY = 0.2
MAX_OUTBOX_FILE_SIZES = (1000, 1000, 20_000, 100_000)  # A peer that loses its inbox gets all of them again.
OUTBOX_SCAN_INTERVALS_S = (0.1, 0.1, 0.1, 0.1, 1.5)  # The pauses leave unread files for the loss of an inbox.
REPEAT_ATTRIBUTE = "user.kestrel.possible_repeat"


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


def fill_outbox(transfer: Transfer, outbox_directory: Path, directory: Path) -> None:
    """Adds files until the stop, and then waits until the outbox is empty and every file has been read."""
    log_path = directory / f"{transfer.name}.sent"
    outbox_directory.mkdir(parents=True, exist_ok=True)
    index = 0
    while not is_stop_requested(directory):
        index += 1
        name = f"to-{transfer.receiver}_{index}.log"
        content = random.randbytes(random.randint(0, random.choice(MAX_OUTBOX_FILE_SIZES)))
        (outbox_directory / ".new").write_bytes(content)
        digest = hashlib.sha256(content).hexdigest()
        append_event(log_path, operation="create", name=name, sha256=digest, end=time.monotonic_ns())
        (outbox_directory / ".new").rename(outbox_directory / name)
        time.sleep(FILE_INTERVAL_S)
    sent, faults = read_events(log_path), read_faults(directory, transfer.receiver)
    received_path = directory / f"{transfer.name}.received"
    while any(outbox_directory.glob("[!.]*")) or list_awaited_files(sent, read_events(received_path), faults):
        time.sleep(1)
    append_event(log_path, operation="empty")
    (directory / f"{transfer.name}.drained").touch()


def consume_file(path: Path, node: str, log_path: Path) -> None:
    fields = {"name": path.name, "node": node, "is_marked_as_repeat": REPEAT_ATTRIBUTE in os.listxattr(path)}
    digest = hashlib.sha256(path.read_bytes()).hexdigest()
    append_event(log_path, operation="read", sha256=digest, end=time.monotonic_ns(), **fields)
    path.unlink()
    descriptor = os.open(path.parent, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)
    append_event(log_path, operation="delete", end=time.monotonic_ns(), **fields)


def consume_files(transfer: Transfer, node: str, inbox_directory: Path, directory: Path) -> None:
    while True:
        with lock_inbox(inbox_directory):
            for path in list_inbox_files(inbox_directory, transfer):
                consume_file(path, node, directory / f"{transfer.name}.received")
        time.sleep(random.choice(OUTBOX_SCAN_INTERVALS_S) if transfer.uses_outbox else SCAN_INTERVAL_S)


def build_file_tasks(plan: Plan, node: str, directory: Path) -> list[Callable[[], None]]:
    tasks: list[Callable[[], None]] = []
    for transfer in plan.transfers:
        if transfer.sender == node and transfer.uses_outbox:
            outbox_directory = plan.nodes[node].outbox_directory / transfer.receiver
            tasks.append(functools.partial(fill_outbox, transfer, outbox_directory, directory))
        elif transfer.sender == node:
            tasks.append(functools.partial(send_files, transfer, directory))
        if node in plan.list_readers(transfer.receiver):
            inbox_directory = Path(plan.nodes[node].inbox_directory)
            tasks.append(functools.partial(consume_files, transfer, node, inbox_directory, directory))
    return tasks
