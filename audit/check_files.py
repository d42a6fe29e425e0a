"""Checks that each file that `kestrel send` confirmed, or that an outbox took, appeared once, whole and unchanged."""

from audit.availability import SETTLE_TIME
from audit.findings import Findings, describe_time
from audit.plan import POST_ROLE, Transfer
from audit.record import Event, Fault


def get_original_name(event: Event) -> str:
    """A second copy has a hash before its extension."""
    return f"{event['name'].split('.')[0]}.log"


def has_lost_inbox(faults: list[Fault], earlier: Event, later: Event) -> bool:
    """The node that read later lost its file inbox after earlier."""
    return any(
        f.has_inbox_loss and f.node == later["node"] and f.overlaps(earlier["end"], later["end"]) for f in faults
    )


def list_awaited_files(sent: list[Event], received: list[Event], receiver_faults: list[Fault]) -> list[Event]:
    """Returns the creations of the outbox files that are unread, or that the receiver has lost since the last read."""
    read_times = {get_original_name(event): event["end"] for event in received if event["operation"] == "read"}
    losses = [fault for fault in receiver_faults if fault.has_inbox_loss]
    return [
        event
        for event in sent
        if event["operation"] == "create"
        and (
            event["name"] not in read_times
            or any(loss.snapshot_time < event["end"] and read_times[event["name"]] < loss.start for loss in losses)
        )
    ]


def check_outbox(transfer: Transfer, sent: list[Event], received: list[Event], faults: list[Fault]) -> Findings:
    findings = Findings()

    def add_violation(kind: str, event: Event, evidence: str) -> None:
        subject = f"{transfer.name} {event['name']} {describe_time(event['end'], faults)}"
        findings.add_violation(kind, f"{subject}: {evidence}")

    creations = {event["name"]: event for event in sent if event["operation"] == "create"}
    reads: dict[str, list[Event]] = {}
    for event in (event for event in received if event["operation"] == "read"):
        name = get_original_name(event)
        if name not in creations or event["sha256"] != creations[name]["sha256"]:
            add_violation("outbox.corrupt", event, "no file with this name and SHA-256 was sent")
            continue
        earlier_reads = reads.setdefault(name, [])
        local_reads = [read for read in earlier_reads if read["node"] == event["node"]]
        if local_reads and not has_lost_inbox(faults, local_reads[-1], event):
            add_violation("outbox.duplicate", event, f"{event['node']} got it again, with its inbox intact")
        elif not event["is_marked_as_repeat"]:
            # One post may hold the unmarked original while another gets a marked copy.
            if local_reads or not all(read["is_marked_as_repeat"] for read in earlier_reads):
                add_violation("outbox.unmarked_repeat", event, f"{event['node']} got it without the mark")
        elif transfer.receiver != POST_ROLE and not any(f.is_reboot and f.start < event["end"] for f in faults):
            add_violation("mark.unexplained", event, "it is a possible repeat, but no node has rebooted")
        findings.counts["outbox.offered_again" if earlier_reads else "outbox.delivered"] += 1
        earlier_reads.append(event)
    for event in list_awaited_files(sent, received, [fault for fault in faults if fault.node == transfer.receiver]):
        if event["name"] in reads:
            add_violation("outbox.not_offered_again", event, "the receiver lost its inbox after the last read")
        else:
            add_violation("outbox.lost", event, "it never appeared")
    if creations and sent[-1]["operation"] != "empty" and not findings.violations:
        findings.add_violation("outbox.not_removed", f"{transfer.name}: the outbox was not empty after the drain")
    return findings


def is_repeat_allowed(deletion: Event, read: Event, sent: list[Event], faults: list[Fault]) -> bool:
    """After the loss of the inbox, the copy has the mark, or the user has sent the file a second time."""
    commands = [event for event in sent if event["operation"] == "send" and event["name"] == get_original_name(read)]
    is_sent_again = any(command["status"] == 0 and command["end"] < read["end"] for command in commands[:-1])
    return has_lost_inbox(faults, deletion, read) and (read["is_marked_as_repeat"] or is_sent_again)


def check_transfer(transfer: Transfer, sent: list[Event], received: list[Event], faults: list[Fault]) -> Findings:
    findings = Findings()

    def add_violation(kind: str, event: Event, evidence: str) -> None:
        findings.add_violation(
            kind, f"{transfer.name} {event['name']} {describe_time(event['end'], faults)}: {evidence}"
        )

    digests = {event["name"]: event["sha256"] for event in sent if event["operation"] == "create"}
    read_names, deletions = set(), {}
    erased_names = {get_original_name(event) for event in received if event["operation"] == "erase"}
    for event in received:
        name = get_original_name(event)
        if event["operation"] == "delete":
            deletions[name] = event
        if event["operation"] != "read":
            continue
        if event["sha256"] != digests.get(name):
            add_violation("file.corrupt", event, "no file with this name and SHA-256 was sent")
        if name in deletions and not is_repeat_allowed(deletions[name], event, sent, faults):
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
        elif event["name"] not in read_names | erased_names:
            add_violation("file.lost", event, "kestrel send confirmed it, but it never appeared")
    for name in digests.keys() - {event["name"] for event in commands if event["status"] == 0}:
        findings.add_violation("file.failed", f"{transfer.name} {name}: kestrel send had not succeeded after the drain")
    return findings
