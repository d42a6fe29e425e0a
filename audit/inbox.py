"""Copies and replaces a node's file inbox while its readers run."""

import contextlib
import fcntl
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

from audit.fleet import run_command
from audit.plan import Plan, Transfer
from audit.record import append_event


@contextlib.contextmanager
def lock_inbox(inbox_directory: Path) -> Iterator[None]:
    with inbox_directory.with_suffix(".lock").open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        try:
            yield
        finally:
            fcntl.flock(file, fcntl.LOCK_UN)  # A child that another thread has just forked shares the descriptor.


def list_inbox_files(inbox_directory: Path, transfer: Transfer) -> list[Path]:
    pattern = f"to-{transfer.receiver}_*" if transfer.uses_outbox else "[0-9]*"
    return list((inbox_directory / transfer.sender).glob(pattern))


def copy_inbox(plan: Plan, node: str) -> None:
    inbox_directory = Path(plan.nodes[node].inbox_directory)
    with lock_inbox(inbox_directory):
        if inbox_directory.exists():
            run_command("cp", "--archive", inbox_directory, inbox_directory.with_suffix(".copy"))


def replace_inbox(plan: Plan, node: str, record_directory: Path) -> None:
    """Deletes the inbox, records the unread files that this erases, and restores the copy if there is one.

    A file that a reader has taken since the copy does not return, so every repeat is the daemon's.
    """
    inbox_directory = Path(plan.nodes[node].inbox_directory)
    copy_directory = inbox_directory.with_suffix(".copy")
    with lock_inbox(inbox_directory):
        for transfer in (transfer for transfer in plan.transfers if node in plan.list_readers(transfer.receiver)):
            unread_names = {path.name for path in list_inbox_files(inbox_directory, transfer)}
            copies = list_inbox_files(copy_directory, transfer)
            for path in (path for path in copies if path.name not in unread_names):
                path.unlink()
            for name in unread_names - {path.name for path in copies}:
                log_path = record_directory / f"{transfer.name}.received"
                append_event(log_path, operation="erase", name=name, node=node, end=time.monotonic_ns())
        if inbox_directory.exists():
            shutil.rmtree(inbox_directory)
        if copy_directory.exists():
            copy_directory.rename(inbox_directory)
