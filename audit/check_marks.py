"""Checks that a stream's marks have a cause, and that its first message says that it is the first."""

import collections

from audit.findings import Findings, describe_time
from audit.plan import Stream
from audit.record import Event, Fault


def list_marks(delivery: Event) -> list[str]:
    flags = {"Kestrel-Gap": "follows_gap", "Kestrel-Possible-Repeat": "is_marked_as_repeat"}
    return [*delivery["marks"], *(mark for mark, key in flags.items() if delivery[key])]


def check_marks(stream: Stream, sent: list[Event], received: list[Event], faults: list[Fault]) -> Findings:
    """A kill, a pause or a cut alone causes no mark."""
    findings = Findings()
    post_times: dict[int, int] = collections.defaultdict(int)
    for event in reversed([event for event in sent if event["operation"] == "post"]):
        post_times[event["index"]] = event["start"]

    def has_cause(mark: str, start: int, end: int) -> bool:
        causes = [fault for fault in faults if (fault.is_reboot or fault.is_disk_loss) and fault.overlaps(start, end)]
        if mark in ("lifetime_unverified", "Kestrel-Age-Unverified"):
            return any(fault.node == stream.sender for fault in causes)
        if mark == "Kestrel-Stream-Start":
            return any(fault.is_disk_loss for fault in causes)
        return bool(causes)

    def check_mark(mark: str, event: Event, start: int, is_allowed: bool = False) -> None:
        findings.counts[f"mark.{mark}"] += 1
        if not is_allowed and not has_cause(mark, start, event["end"]):
            subject = f"{stream.name} message {event['index']} {describe_time(event['end'], faults)}"
            findings.add_violation("mark.unexplained", f"{subject}: it has {mark} without a reboot or a disk loss")

    for event in (event for event in sent if event.get("is_unverified")):
        check_mark("lifetime_unverified", event, post_times[event["index"]])
    deliveries = [event for event in received if event["operation"] == "get" and event["status"] == 200]
    if deliveries and not {"Kestrel-Stream-Start", "Kestrel-Gap", "Kestrel-Gap-Unverified"} & {
        *list_marks(deliveries[0])
    }:
        findings.add_violation("mark.missing", f"{stream.name}: its first message lacks Kestrel-Stream-Start")
    last: Event = {}
    predecessor: Event = {}
    for event in deliveries:
        if last and last["id"] != event["id"]:
            predecessor = last
        last, post_time = event, post_times[event["index"]]
        gap_start = min(post_time, post_times[predecessor["index"]]) if predecessor else 0
        for mark in list_marks(event):
            if mark == "Kestrel-Stream-Start":
                check_mark(mark, event, gap_start, not predecessor or stream.is_redirected)
            elif mark == "Kestrel-Age-Unverified":
                check_mark(mark, event, post_time)
            elif mark == "Kestrel-Possible-Repeat":  # After both disks were lost, a key has it for 24 hours.
                check_mark(mark, event, 0)
            else:
                check_mark(mark, event, gap_start, stream.is_redirected and mark == "Kestrel-Gap")
    return findings
