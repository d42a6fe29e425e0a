"""Checks that guests join in time, and that a revocation spreads, takes effect and is remembered."""

import bisect
import itertools
from pathlib import Path

from audit.availability import SETTLE_TIME, find_fault_intervals, find_working_intervals
from audit.check_flow import FlowChecker
from audit.findings import Findings, describe_time
from audit.intervals import MAX_TIME, IntervalSet
from audit.plan import Plan
from audit.record import SECOND, Event, Fault, read_events, read_faults

MAX_JOIN_TIME = 5 * SECOND
MAX_SPREAD_TIME = 5 * SECOND
HARMLESS_KINDS = ("reload", "clock_step", "redirect", "revoked", "disk_full", "read_errors")


def read_membership_events(directory: Path) -> list[Event]:
    """Gives each revocation the number of keys that its policy revokes, as revoked_count."""
    events = read_events(directory / "membership.events")
    for count, event in enumerate((event for event in events if event["operation"] == "revoke"), 1):
        event["revoked_count"] = count
    return events


def find_disturbances(faults: list[Fault]) -> IntervalSet:
    return find_fault_intervals(faults, lambda fault: fault.kind not in HARMLESS_KINDS)


def find_due_intervals(directory: Path, revocation: Event, node: str) -> IntervalSet:
    """Returns the times at which node and the one that applied revocation had been undisturbed for long enough."""
    # The faults of other nodes can break a scout's route, and a guest that is revoked itself gets no policy.
    if node.startswith(("scout-", "guest-")):
        return IntervalSet()
    origin_faults = read_faults(directory, revocation["node"])
    losses = [fault.start for fault in origin_faults if may_lose_policy(fault, origin_faults)]
    end = min((time for time in losses if time > revocation["start"]), default=MAX_TIME)
    intervals = IntervalSet([(revocation["end"], end)]) - find_disturbances(
        origin_faults + read_faults(directory, node)
    )
    return intervals.trim_intervals(MAX_SPREAD_TIME, 0)


def may_lose_policy(fault: Fault, faults: list[Fault]) -> bool:
    """fault loses the disk, or is a restart during or right after a fault that keeps the policy from the disk."""
    start = fault.start - MAX_SPREAD_TIME
    is_disk_faulty = any(f.kind in ("disk_full", "read_errors") and f.overlaps(start, fault.end) for f in faults)
    return fault.is_disk_loss or (fault.is_restart and is_disk_faulty)


def find_revoked_intervals(events: list[Event], node: str) -> IntervalSet:
    """Returns the times from each revocation of node until its spare has started."""
    pairs = itertools.pairwise([*(event for event in events if event["guest"] == node), {"end": MAX_TIME}])
    return IntervalSet(
        (event["start"], following["end"]) for event, following in pairs if event["operation"] == "revoke"
    )


def check_join(checker: FlowChecker, join: Event, peer_faults: list[Fault], peer_revoked: IntervalSet) -> Findings:
    findings, end = Findings(), join["end"] + MAX_JOIN_TIME
    if not checker.send_times or checker.send_times[-1] < end:
        return findings
    start = max(join["end"], checker.send_times[0])
    end = start + MAX_JOIN_TIME
    if ((find_disturbances(peer_faults) | peer_revoked) & IntervalSet([(start - SETTLE_TIME, end)])).bounds:
        return findings
    connected_intervals = find_working_intervals(checker.pair.forward_links) | checker.pair.relayed_intervals
    if (IntervalSet([(start, end)]) - connected_intervals).bounds:
        return findings
    delay = min((time - start for time in checker.arrival_times.values() if time > join["start"]), default=MAX_TIME)
    findings.counts["membership.joins"] += 1
    findings.update_maximum("membership.max_join_s", min(delay, 60 * SECOND) / SECOND)
    if delay > MAX_JOIN_TIME:
        subject = f"{checker.flow.name} {describe_time(start, peer_faults)}"
        findings.add_violation("join.slow", f"{subject}: no packet arrived within {MAX_JOIN_TIME / SECOND} s")
    return findings


def check_exclusion(directory: Path, checker: FlowChecker, revocation: Event, peer: str, end: int) -> Findings:
    """Judges the packets between peer and the guest from revocation to end, when a spare replaces the guest."""
    findings, faults = Findings(), read_faults(directory, peer)
    statuses = read_events(directory / f"{peer}.status")
    due_intervals = find_due_intervals(directory, revocation, peer)
    findings.counts["membership.revocations"] += 1
    # Any listener can read a broadcast until the members have replaced their shared key.
    key_change_time = MAX_SPREAD_TIME if checker.flow.group_address and checker.flow.sender == peer else 0
    for packets in checker.split_packets(IntervalSet([(revocation["start"], end)])):
        for sequence, time, _ in (p for p in packets if checker.arrival_times.get(p[0], MAX_TIME) < end):
            index = bisect.bisect(statuses, time - key_change_time, key=lambda status: int(status["end"])) - 1
            is_informed = index >= 0 and statuses[index]["revoked_count"] >= revocation["revoked_count"]
            subject = f"{checker.flow.name} {describe_time(time, faults)}: packet {sequence} was delivered"
            if is_informed and not any(
                may_lose_policy(fault, faults) and fault.overlaps(statuses[index]["start"], time) for fault in faults
            ):
                findings.add_violation("revocation.ignored", f"{subject} after the status had shown the revocation")
            elif time in due_intervals:
                delay_s = (time - revocation["end"]) / SECOND
                findings.add_violation("revocation.slow", f"{subject} {delay_s:.1f} s after the revocation")
    return findings


def check_guest_flow(plan: Plan, directory: Path, checker: FlowChecker) -> Findings:
    """checker has checked the flow's deliveries."""
    findings, flow = Findings(), checker.flow
    for guest, peer in itertools.permutations((flow.sender, flow.receiver)):
        if plan.nodes[guest].role != "guest" or flow.is_forbidden:
            continue
        all_events = read_membership_events(directory)
        events = [event for event in all_events if event["guest"] == guest]
        peer_revoked = find_revoked_intervals(all_events, peer)
        for event, next_event in itertools.zip_longest(events, events[1:]):
            if event["operation"] == "join":
                findings.merge_findings(check_join(checker, event, read_faults(directory, peer), peer_revoked))
            else:
                end = next_event["start"] if next_event else MAX_TIME
                findings.merge_findings(check_exclusion(directory, checker, event, peer, end))
    return findings


def check_policies(plan: Plan, directory: Path) -> Findings:
    """Checks each node's count of revocations."""
    findings = Findings()
    revocations = [event for event in read_membership_events(directory) if event["operation"] == "revoke"]
    for node in (name for name, node in plan.nodes.items() if revocations and node.role != "guest"):
        statuses, faults = read_events(directory / f"{node}.status"), read_faults(directory, node)
        for previous, status in itertools.pairwise(statuses):
            if status["revoked_count"] < previous["revoked_count"] and not any(
                may_lose_policy(fault, faults) and fault.overlaps(previous["start"], status["end"]) for fault in faults
            ):
                evidence = f"revoked_count fell from {previous['revoked_count']} to {status['revoked_count']}"
                findings.add_violation(
                    "revocation.forgotten", f"{node} {describe_time(status['end'], faults)}: {evidence}"
                )
        for revocation in revocations:
            intervals = find_due_intervals(directory, revocation, node)
            count = revocation["revoked_count"]
            if late := next((s for s in statuses if s["revoked_count"] < count and s["start"] in intervals), None):
                subject = f"{node} {describe_time(late['start'], faults)}"
                findings.add_violation("revocation.slow", f"{subject}: its status lacks revocation {count}")
    return findings
