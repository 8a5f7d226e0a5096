"""Which positions came within a wait that the manual promises. Nothing else is known of the engine's order."""

from __future__ import annotations

import bisect
from dataclasses import dataclass

from .tracker import MINUTE, SECOND
from .trip import Trip


@dataclass
class Gap:
    below: int
    above: int
    opened_ms: int
    filled_ms: int
    wait_ms: int
    is_outage: bool


def surely_in_time(trip: Trip) -> set[int]:
    """The positions that came within a wait which the manual promises, with some room to spare. Others may have too."""
    small_wait, outage_wait, longest_wait = 2500, 55 * SECOND, 14 * MINUTE
    came: dict[int, int] = {}
    ordered: list[int] = []
    gaps: list[Gap] = []
    in_time: set[int] = set()

    def open_gap(below: int, above: int, when: int) -> Gap:
        if trip.tracker.fields == "time":  # Only a steady beat shows that something is missing.
            shows = trip.tracker.pace == "even" and all(below - n in in_time for n in range(8))
            return Gap(below, above, when, when, small_wait if shows else -1, False)
        is_long = below >= 0 and above - below > 4 and trip.time_of(above - 1) - trip.time_of(below + 1) > 25 * SECOND
        is_long = is_long and (trip.is_timed or when - came[below] > 25 * SECOND)
        unfilled = [gap for gap in gaps if not in_time.issuperset(range(gap.below + 1, gap.above))]
        is_outage = is_long and len(unfilled) < 2  # More may be taken for a habit.
        return Gap(below, above, when, when, outage_wait if is_outage else small_wait, is_outage)

    def is_awaited(gap: Gap, below: int, above: int, when: int) -> bool:
        if not gap.is_outage:
            return when - gap.opened_ms <= gap.wait_ms
        above_is_backlog = above < gap.above or came[above] - trip.positions[above].taken_ms > SECOND
        if below > gap.below and above - below <= 4 and (above_is_backlog or came[below] - gap.opened_ms < small_wait):
            return (
                when - max(came[below], came[above]) <= small_wait and {below, above} <= in_time
            )  # A backlog's small gap.
        return when - gap.filled_ms <= gap.wait_ms and when - gap.opened_ms <= longest_wait

    for when, index in trip.arrivals:
        if index in came:
            continue
        at = bisect.bisect(ordered, index)
        below = ordered[at - 1] if at else -1
        if at == len(ordered):
            if index > below + 1:
                gaps.append(open_gap(below, index, when))
            in_time.add(index)
        else:
            gap = next(gap for gap in gaps if gap.below < index < gap.above)
            if is_awaited(gap, below, ordered[at], when):
                in_time.add(index)
                gap.filled_ms = when
        came[index] = when
        ordered.insert(at, index)
    return in_time
