"""The time that counts toward the timeout of a job."""

import math
import time
from collections.abc import Iterator
from contextlib import contextmanager


class JobClock:
    """Counts all monotonic time outside `exclude_time`. One thread may exclude time while others read."""

    def __init__(self) -> None:
        self.excluded_intervals: list[tuple[float, float]] = []  # Disjoint (begin_s, end_s) pairs.

    @contextmanager
    def exclude_time(self) -> Iterator[None]:
        """The body must have its own timeouts, and must run under a hold. Calls must not nest."""
        begin_s = time.monotonic()
        self.excluded_intervals.append((begin_s, math.inf))
        try:
            yield
        finally:
            self.excluded_intervals[-1] = (begin_s, time.monotonic())

    def get_elapsed_s(self, since_s: float) -> float:
        now_s = time.monotonic()
        overlaps_s = (min(end_s, now_s) - max(begin_s, since_s) for begin_s, end_s in self.excluded_intervals)
        return now_s - since_s - sum(max(0.0, overlap_s) for overlap_s in overlaps_s)
