"""Checks that each file that `kestrel send` confirmed appeared once, whole and unchanged."""

from audit.availability import SETTLE_TIME
from audit.findings import Findings, describe_time
from audit.plan import Transfer
from audit.record import Event, Fault


def check_transfer(transfer: Transfer, sent: list[Event], received: list[Event], faults: list[Fault]) -> Findings:
    findings = Findings()

    def add_violation(kind: str, event: Event, evidence: str) -> None:
        findings.add_violation(
            kind, f"{transfer.name} {event['name']} {describe_time(event['end'], faults)}: {evidence}"
        )

    digests = {event["name"]: event["sha256"] for event in sent if event["operation"] == "create"}
    read_names, deleted_names = set(), set()
    for event in received:
        name = event["name"].split(".")[0] + ".log"  # A second copy has a hash before its extension.
        if event["operation"] == "delete":
            deleted_names.add(name)
            continue
        if event["sha256"] != digests.get(name):
            add_violation("file.corrupt", event, "no file with this name and SHA-256 was sent")
        if name in deleted_names:
            add_violation("file.duplicate", event, "it appeared again after the reader had deleted it")
        read_names.add(name)
    findings.counts["file.delivered"] += len(read_names)
    downtimes = [fault for fault in faults if fault.is_downtime and fault.node == transfer.sender]
    commands = [event for event in sent if event["operation"] == "send"]
    for event in commands:
        if event["status"] != 0:
            if any(fault.overlaps(event["start"] - SETTLE_TIME, event["start"] + SETTLE_TIME) for fault in downtimes):
                continue  # The command needs a daemon when it starts. The client runs it again.
            add_violation("file.failed", event, f"kestrel send exited with {event['status']}: {event['output']!r}")
        elif event["name"] not in read_names:
            add_violation("file.lost", event, "kestrel send confirmed it, but it never appeared")
    for name in digests.keys() - {event["name"] for event in commands if event["status"] == 0}:
        findings.add_violation("file.failed", f"{transfer.name} {name}: kestrel send had not succeeded after the drain")
    return findings
