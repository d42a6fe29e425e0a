"""Checks a record against the promises. Prints a report, and writes every violation to violations.txt."""

import argparse
import collections
import functools
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from audit.availability import load_pair
from audit.check_files import check_outbox, check_transfer
from audit.check_fleet import check_fleet
from audit.check_flow import FlowChecker, exceeds_miss_ratio
from audit.check_marks import check_marks
from audit.check_membership import check_guest_flow, check_policies
from audit.check_role import check_role_uploads
from audit.check_stream import check_stream
from audit.faults import FAULT_KINDS
from audit.findings import Findings, classify_kind
from audit.plan import OVERLOADS, POST, POST_ROLE, Plan, load_plan
from audit.record import SECOND, Event, read_events, read_faults, read_packets
from audit.routes import RouteTable, build_route_table

EXAMPLE_COUNT = 5
PAIRS_PER_TASK = 8  # Each task copies the route tables.
# The count that shows that faults of a kind took effect, once there were MIN_FAULT_COUNT of them.
EFFECT_COUNTS = {
    "disk_full": "bulk.post.507",
    "read_errors": "injected.failed_reads",
    "redirect": "bulk.redirect.200",
    "reboot": "mark.Kestrel-Gap-Unverified",
    "revoked": "membership.joins",
    "foreign_queue": "injected.foreign_packets",
    **{f"overload_{name}": f"overload.{name}.sent" for name in OVERLOADS},
}
MIN_FAULT_COUNT = 3


def check_pair(plan: Plan, directory: Path, route_tables: dict[str, RouteTable], ends: tuple[str, str]) -> Findings:
    """Checks all traffic from the first of ends to the second."""
    findings, pair = Findings(), load_pair(plan, directory, *ends)
    if origin := next((node for node in route_tables if node in ends), None):
        table = route_tables[origin]
        pair.routes, pair.route_breaks = table.get_routes(ends[ends[0] == origin]), table.breaks

    def read_both_ends(name: str) -> tuple[list[Event], list[Event]]:
        return read_events(directory / f"{name}.sent"), [
            event | {key: pair.convert_time(event[key]) for key in ("start", "end") if key in event}
            for event in read_events(directory / f"{name}.received")
        ]

    statuses = read_events(directory / f"{ends[0]}.status")
    total_video_rate_kbit = sum(flow.rate_kbit for flow in plan.flows if flow.category == "video")
    for flow in (flow for flow in plan.flows if (flow.sender, flow.receiver) == ends):
        packets = read_packets(directory / f"{flow.name}.received")
        received = [(sequence, pair.convert_time(time), checksum) for sequence, time, checksum in packets]
        checker = FlowChecker(flow, read_packets(directory / f"{flow.source_name}.sent"), received, pair)
        findings.merge_findings(checker.check_flow(statuses, total_video_rate_kbit))
        findings.merge_findings(check_guest_flow(plan, directory, checker))
    lifetime = int(plan.nodes[ends[0]].lifetime_s * SECOND)
    for stream in (stream for stream in plan.streams if (stream.sender, stream.receiver) == ends):
        events = read_both_ends(stream.name)
        findings.merge_findings(check_stream(stream, lifetime, *events, pair))
        findings.merge_findings(check_marks(stream, *events, pair.faults))
    for transfer in (transfer for transfer in plan.transfers if (transfer.sender, transfer.receiver) == ends):
        check_files = check_outbox if transfer.uses_outbox else check_transfer
        findings.merge_findings(check_files(transfer, *read_both_ends(transfer.name), pair.faults))
    return findings


def check_single_links(plan: Plan, findings: Findings) -> None:
    """Applies P1 to the times with one fast link, which are too short to affect a pair's ratio."""
    for medium in plan.media:
        name = f"command.only_{medium['name']}"
        miss_count, packet_count = findings.counts[f"{name}.missed"], findings.counts[f"{name}.sent"]
        if exceeds_miss_ratio(miss_count, packet_count):
            findings.add_violation("P1.single_link", f"{name}: {miss_count} of {packet_count} missed")


def check_record(directory: Path) -> Findings:
    plan = load_plan(directory)
    findings = check_fleet(plan, directory)
    findings.merge_findings(check_role_uploads(plan, directory))
    findings.merge_findings(check_policies(plan, directory))
    # Only the pairs with the post or with a group's sender can be left with nothing but a route.
    origins = dict.fromkeys([POST, *(flow.sender for flow in plan.flows if flow.group_address)])
    route_tables = {origin: build_route_table(plan, directory, origin) for origin in origins}
    check_ends = functools.partial(check_pair, plan, directory, route_tables)
    pairs = [(name, peer) for name, node in plan.nodes.items() for peer in node.peers]
    with ProcessPoolExecutor(min(8, len(pairs), len(os.sched_getaffinity(0)))) as executor:
        for result in executor.map(check_ends, pairs, chunksize=PAIRS_PER_TASK):
            findings.merge_findings(result)
    check_single_links(plan, findings)
    findings.counts.update(f"faults.{fault.kind}" for node in plan.nodes for fault in read_faults(directory, node))
    for event in (event for path in directory.glob("*.injected") for event in read_events(path)):
        findings.counts[f"injected.{event['kind']}"] += event["count"]
    for path in directory.glob("*.errors"):
        if errors := path.read_text().strip():
            findings.add_violation("record.error", f"{path.name}: {errors[-300:]}")
    flow_counts = {f"{flow.category}.received" for flow in plan.flows if not flow.is_overload} - {"forbidden.received"}
    flow_counts |= {"forbidden.sent" for flow in plan.flows if flow.is_forbidden}
    flow_counts |= {"outbox.delivered" for transfer in plan.transfers if transfer.uses_outbox}
    flow_counts |= {"role.delivered" for stream in plan.streams if stream.receiver == POST_ROLE}
    flow_counts |= {"role.delivered_after_post_loss"} if findings.counts["faults.destroy"] else set()
    effects = [name for kind, name in EFFECT_COUNTS.items() if findings.counts[f"faults.{kind}"] >= MIN_FAULT_COUNT]
    for name in ("bulk.delivered", "file.delivered", *sorted(flow_counts), *effects):
        if not findings.counts[name]:
            findings.add_violation("record.empty", f"{name} is 0, so the record shows nothing about it")
    return findings


def report_record(directory: Path, safety_only: bool) -> int:
    """Prints the report, and returns the exit status."""
    findings = check_record(directory)
    (directory / "violations.txt").write_text("".join(f"{kind} {text}\n" for kind, text in findings.violations))
    (directory / "misses.txt").write_text("".join(f"{text}\n" for text in findings.misses))
    for name, value in sorted((dict(findings.counts) | findings.maxima).items()):
        print(f"{name:48}{round(value, 6):>16,}")
    if absent_kinds := [kind for kind in FAULT_KINDS if not findings.counts[f"faults.{kind}"]]:
        print(f"\nNot injected: {', '.join(absent_kinds)}")
    evidence_by_kind = collections.defaultdict(list)
    for kind, evidence in findings.violations:
        evidence_by_kind[kind].append(evidence)
    for kind, examples in sorted(evidence_by_kind.items()):
        print(f"\n{kind} ({classify_kind(kind)}): {len(examples)}")
        print("\n".join(f"  {example}" for example in examples[:EXAMPLE_COUNT]))
    failed_kinds = sorted(kind for kind in evidence_by_kind if not safety_only or classify_kind(kind) == "safety")
    print(f"\nFAIL: {', '.join(failed_kinds)}" if failed_kinds else "\nPASS")
    return int(bool(failed_kinds))


def add_verdict_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--safety-only", action="store_true", help="fail only on the kinds that are marked safety")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    add_verdict_option(parser)
    arguments = parser.parse_args()
    return report_record(arguments.directory, arguments.safety_only)


if __name__ == "__main__":
    sys.exit(main())
