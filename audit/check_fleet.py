"""Checks the memory use, from each node's statuses."""

from pathlib import Path

from audit.findings import Findings, describe_time
from audit.plan import Plan, select_group
from audit.record import read_events, read_faults

MAX_VEHICLE_MEMORY_MIB = 64


def check_fleet(plan: Plan, directory: Path) -> Findings:
    findings = Findings()
    statuses = {node: read_events(directory / f"{node}.status") for node in plan.nodes}
    for node in select_group(plan.nodes, "vehicle"):
        memory_mib = max((status["memory_mib"] for status in statuses[node]), default=0)
        findings.update_maximum("vehicle.max_memory_mib", memory_mib)
        if memory_mib > MAX_VEHICLE_MEMORY_MIB:
            time = next(status["end"] for status in statuses[node] if status["memory_mib"] > MAX_VEHICLE_MEMORY_MIB)
            description = describe_time(time, read_faults(directory, node))
            findings.add_violation("target.memory", f"{node} {description}: its peak was {memory_mib:.0f} MiB")
    return findings
