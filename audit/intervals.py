"""Sets of time intervals."""

import bisect
from collections.abc import Iterable, Iterator

MAX_TIME = 2**62


class IntervalSet:
    """Disjoint, sorted intervals. Each includes its start and excludes its end."""

    def __init__(self, intervals: Iterable[tuple[int, int]] = ()) -> None:
        self.bounds: list[int] = []
        for start, end in sorted(interval for interval in intervals if interval[0] < interval[1]):
            if self.bounds and start <= self.bounds[-1]:
                self.bounds[-1] = max(self.bounds[-1], end)
            else:
                self.bounds += (start, end)

    def __iter__(self) -> Iterator[tuple[int, int]]:
        return zip(self.bounds[::2], self.bounds[1::2], strict=True)

    def __contains__(self, time: int) -> bool:
        return bisect.bisect_right(self.bounds, time) % 2 == 1

    def __or__(self, other: "IntervalSet") -> "IntervalSet":
        return IntervalSet([*self, *other])

    def __invert__(self) -> "IntervalSet":
        bounds = [-MAX_TIME, *self.bounds, MAX_TIME]
        return IntervalSet(zip(bounds[::2], bounds[1::2], strict=True))

    def __and__(self, other: "IntervalSet") -> "IntervalSet":
        return ~(~self | ~other)

    def __sub__(self, other: "IntervalSet") -> "IntervalSet":
        return ~(~self | other)

    def trim_intervals(self, start_margin: int, end_margin: int) -> "IntervalSet":
        """Returns the times at which an interval has lasted for start_margin, and continues for end_margin."""
        return IntervalSet((start + start_margin, end - end_margin) for start, end in self)


def unite_sets(sets: Iterable[IntervalSet]) -> IntervalSet:
    return IntervalSet(interval for intervals in sets for interval in intervals)
