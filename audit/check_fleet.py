"""Checks the roster and the memory use, from each node's statuses. It compares no times of different nodes."""

import itertools
import operator
from pathlib import Path

from audit.api import NO_RESPONSE
from audit.availability import SETTLE_TIME
from audit.findings import Findings, describe_time
from audit.plan import Plan, select_group
from audit.record import SECOND, Event, read_events, read_faults, read_packets

MAX_VEHICLE_MEMORY_MIB = 64
MAX_STATUS_AGE = SECOND
# Another node may pass on a newer roster between a client's status request and its PUT.
ALLOWED_STATUSES = {"apply": (200, 409, NO_RESPONSE), "replay": (409, NO_RESPONSE)}


def check_revocations(plan: Plan, directory: Path, statuses: dict[str, list[Event]], findings: Findings) -> None:
    for flow in plan.flows:
        version = plan.nodes[flow.sender].revoked_version
        times = [status["end"] for status in statuses[flow.receiver] if 0 < version <= status["roster_version"]]
        if not times:
            continue
        findings.counts["roster.revocations"] += 1
        faults = read_faults(directory, flow.receiver)
        for sequence, time, _ in read_packets(directory / f"{flow.name}.received"):
            if time > times[0] + SETTLE_TIME:
                known_time = max(known_time for known_time in times if known_time < time - SETTLE_TIME)
                is_forgotten = any(fault.is_disk_loss and fault.overlaps(known_time, time) for fault in faults)
                kind = "roster.revoked_after_disk_loss" if is_forgotten else "roster.revoked"
                findings.add_violation(kind, f"{flow.name} {describe_time(time, faults)}: packet {sequence} arrived")


def check_fleet(plan: Plan, directory: Path) -> Findings:
    findings = Findings()
    statuses = {node: read_events(directory / f"{node}.status") for node in plan.nodes}
    check_revocations(plan, directory, statuses, findings)
    final_versions = {}
    for node in (name for name, node in plan.nodes.items() if not node.revoked_version):
        faults, requests = read_faults(directory, node), read_events(directory / f"{node}.rosters")
        for event in requests:
            findings.counts[f"roster.{event['operation']}.{event['status']}"] += 1
            if event["status"] not in ALLOWED_STATUSES[event["operation"]]:
                findings.add_violation("roster.status", f"{node}: {event}")
        events = statuses[node] + [
            event | {"end": event["end"] + MAX_STATUS_AGE}
            for event in requests
            if (event["operation"], event["status"]) == ("apply", 200)
        ]
        for first, second in itertools.pairwise(sorted(events, key=operator.itemgetter("end"))):
            is_lower = second["roster_version"] < first["roster_version"] and second["operation"] == "status"
            if is_lower and not any(f.is_disk_loss and f.overlaps(first["start"], second["end"]) for f in faults):
                evidence = f"version {second['roster_version']} followed {first['roster_version']}"
                findings.add_violation("roster.reverted", f"{node} {describe_time(second['end'], faults)}: {evidence}")
        final_versions[node] = statuses[node][-1]["roster_version"] if statuses[node] else 0
    if lagging_nodes := [node for node, version in final_versions.items() if version < max(final_versions.values())]:
        findings.add_violation("roster.diverged", f"{lagging_nodes} lack version {max(final_versions.values())}")
    for node in select_group(plan.nodes, "vehicle"):
        memory_mib = max((status["memory_mib"] for status in statuses[node]), default=0)
        findings.update_maximum("vehicle.max_memory_mib", memory_mib)
        if memory_mib > MAX_VEHICLE_MEMORY_MIB:
            time = next(status["end"] for status in statuses[node] if status["memory_mib"] > MAX_VEHICLE_MEMORY_MIB)
            description = describe_time(time, read_faults(directory, node))
            findings.add_violation("target.memory", f"{node} {description}: its peak was {memory_mib:.0f} MiB")
    return findings
