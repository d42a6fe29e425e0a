"""The record's files. Times are nanoseconds on the monotonic clock of the machine that wrote them.

Each entry is one unbuffered append, so a killed client loses at most the entry that it was about to write.
"""

import dataclasses
import json
import struct
from dataclasses import dataclass
from pathlib import Path
from typing import Any, cast

MILLISECOND = 1_000_000
SECOND = 1_000_000_000
PACKET_FORMAT = struct.Struct("<QqI")

Packet = tuple[int, int, int]  # Sequence number, kernel timestamp, CRC-32 of the source address and payload.
Event = dict[str, Any]


class AuditError(Exception):
    """The audit itself failed, so its record says nothing about the promises."""


@dataclass
class Fault:
    """A fault whose whole effect lies between start and end."""

    kind: str  # A kind of audit.faults.FAULT_KINDS, power_loss, destroy, or revoked.
    node: str
    start: int
    end: int
    snapshot_time: int = 0  # For wipe and rollback: whatever the node stored after this time is lost.
    has_reboot: bool = False  # For wipe and rollback.
    has_inbox_loss: bool = False  # The wipe or rollback includes the file inbox.

    @property
    def is_restart(self) -> bool:
        return self.kind in ("kill", "allocator_death") or self.is_reboot or self.is_disk_loss

    @property
    def is_reboot(self) -> bool:
        return self.kind in ("reboot", "power_loss") or self.has_reboot

    @property
    def is_disk_loss(self) -> bool:
        return self.kind in ("wipe", "rollback")

    @property
    def is_downtime(self) -> bool:
        return self.is_restart or self.kind in ("pause", "destroy", "revoked")

    def overlaps(self, start: int, end: int) -> bool:
        return self.start <= end and start <= self.end


def append_event(path: Path, **fields: Any) -> None:
    with path.open("ab", buffering=0) as file:
        file.write(json.dumps(fields).encode() + b"\n")


def read_events(path: Path) -> list[Event]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def read_packets(path: Path) -> list[Packet]:
    return cast(list[Packet], list(PACKET_FORMAT.iter_unpack(path.read_bytes()))) if path.exists() else []


def append_fault(directory: Path, fault: Fault) -> None:
    append_event(directory / f"{fault.node}.faults", **dataclasses.asdict(fault))


def read_faults(directory: Path, node: str) -> list[Fault]:
    return [Fault(**event) for event in read_events(directory / f"{node}.faults")]


def request_stop(directory: Path) -> None:
    """Makes the clients that record into directory stop sending. They continue to receive."""
    (directory / "stop").touch()


def is_stop_requested(directory: Path) -> bool:
    return (directory / "stop").exists()
