"""What the checks find in a record."""

import collections
from dataclasses import dataclass, field

from audit.record import MILLISECOND, SECOND, Fault

# A slow or overloaded host can cause these.
TIMING_KINDS = (
    *("P1.miss_ratio", "P1.single_link", "P1.gap", "P1.slow_path", "P1.unreported", "flow.blackout"),
    *("P3.overdue", "P3.stalled", "P3.unavailable", "P4.suppressed", "target.memory"),
    *("route.miss_ratio", "group.miss_ratio", "join.slow", "revocation.slow"),
)
# The manual states these as exceptions, and the requirements do not allow them.
DOCUMENTED_KINDS = ("P3.repeat_after_disk_loss",)


def classify_kind(kind: str) -> str:
    return "timing" if kind in TIMING_KINDS else "documented" if kind in DOCUMENTED_KINDS else "safety"


@dataclass
class Findings:
    violations: list[tuple[str, str]] = field(default_factory=list)  # Kind and evidence.
    misses: list[str] = field(default_factory=list)  # Each run of commands that missed although a link was fast.
    counts: collections.Counter[str] = field(default_factory=collections.Counter)
    maxima: dict[str, float] = field(default_factory=dict)

    def add_violation(self, kind: str, evidence: str) -> None:
        self.violations.append((kind, evidence))

    def update_maximum(self, name: str, value: float) -> None:
        self.maxima[name] = max(value, self.maxima.get(name, value))

    def merge_findings(self, other: "Findings") -> None:
        self.violations += other.violations
        self.misses += other.misses
        self.counts.update(other.counts)
        for name, value in other.maxima.items():
            self.update_maximum(name, value)


def describe_time(time: int, faults: list[Fault]) -> str:
    """Formats time with the faults within 2 s of it, whose bounds are relative to time."""
    descriptions = [
        f"{fault.node} {fault.kind} {(fault.start - time) // MILLISECOND:+}..{(fault.end - time) // MILLISECOND:+} ms"
        for fault in faults
        if fault.overlaps(time - 2 * SECOND, time + 2 * SECOND)
    ]
    return f"at {time / SECOND:.3f} s [{', '.join(descriptions)}]"
