"""What must hold of a trip's result."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from .grid import NEAR_EDGE_M, depth_m, zone_at
from .results import Alert, Result, stays_in
from .trip import Trip


def difference(got: Iterable[object], wanted: Iterable[object]) -> str | None:
    extra, missing = Counter(got) - Counter(wanted), Counter(wanted) - Counter(got)
    return f"extra {list(extra)[:3]}, missing {list(missing)[:3]}" if extra or missing else None


@dataclass
class Case:
    """One trip under one set of rules. Each check returns what is wrong, or None."""

    trip: Trip
    in_time: set[int]
    strict: bool
    got: Result
    wanted: Result

    def faults(self) -> dict[str, str]:
        checks = {
            "a-alerts": self.alerts,
            "b-epoch": self.epoch,
            "b-false": self.false,
            "b-seq": self.seq,
            "b-repeated": self.repeated,
            "b-order": self.order,
            "b-state": self.state,
            "c-visits": self.visits,
            "d-named": self.named,
        }
        return {name: fault for name, check in checks.items() if (fault := check())}

    def alerts(self) -> str | None:
        got, wanted = self.got.alerts, self.wanted.alerts
        if len(self.in_time) < len(self.trip.arrived()):
            return None
        if not self.strict and (not self.trip.is_timed or any(alert.presumed for alert in got + wanted)):
            return None
        if self.trip.is_timed:
            return difference(got, wanted)
        return difference(
            *([(a.type, a.zone, a.seq, a.late) for a in alerts if a.type != "linger"] for alerts in (got, wanted))
        )

    def epoch(self) -> str | None:
        return next((str(alert) for alert in self.got.alerts if alert.epoch), None)

    def with_sources(self) -> Iterator[tuple[Alert, list[int]]]:
        """Each alert, and the positions that have its place and its time."""
        at_place = defaultdict(list)
        for index in self.trip.arrived():
            at_place[self.trip.positions[index].place].append(index)
        for alert in self.got.alerts:
            yield alert, [
                i for i in at_place[alert.place] if not self.trip.is_timed or self.trip.time_of(i) == alert.time_ms
            ]

    def false(self) -> str | None:
        for alert, sources in self.with_sources():
            if not sources:
                return f"{alert} has no such position"
            # By default rules, a position that the filter takes for an old fix may prove a linger.
            is_clear = self.strict or (alert.type != "linger" and abs(depth_m(alert.zone, *alert.place)) > NEAR_EDGE_M)
            if is_clear and (zone_at(*alert.place) == alert.zone) == (alert.type == "exit"):
                return f"{alert} is on the wrong side"
        return None

    def seq(self) -> str | None:
        return next(
            (
                str(alert)
                for alert, sources in self.with_sources()
                if sources and alert.seq not in map(self.trip.seq_of, sources)
            ),
            None,
        )

    def repeated(self) -> str | None:
        counts = Counter((alert.type, alert.zone, alert.seq) for alert in self.got.alerts)
        return next((str(alert) for alert, count in counts.items() if count > 1), None)

    def order(self) -> str | None:
        may_follow = {None: ["enter"], "enter": ["linger", "exit"], "linger": ["exit"], "exit": ["enter"]}
        last: dict[str, Alert] = {}
        for alert in self.got.alerts:
            before = last.get(alert.zone)
            goes_back = before is not None and (alert.seq < before.seq or alert.time_ms < before.time_ms)
            if goes_back or alert.type not in may_follow[before.type if before else None]:
                return f"{alert} follows {before}"
            last[alert.zone] = alert
        return None

    def state(self) -> str | None:
        stays = stays_in(self.got.alerts)
        for index in sorted(self.in_time) if self.strict else self.final_rest():
            logged = {zone for zone, enter, leave in stays if enter <= self.trip.seq_of(index) < leave}
            if logged != {self.trip.zone_of(index)} - {None}:
                return f"position {index} is in {self.trip.zone_of(index)}, and the log has {sorted(logged)}"
        return None

    def final_rest(self) -> list[int]:
        """The last position, if no filter could doubt it: the last eight came in time, and are deep in one zone."""
        last = self.trip.arrived()[-1]
        zone, tail = self.trip.zone_of(last), range(last - 7, last + 1)
        if zone is None or not self.in_time.issuperset(tail):
            return []
        places = {self.trip.positions[index].place for index in tail}
        return (
            [last] if len(places) == len(tail) and all(depth_m(zone, *place) > NEAR_EDGE_M for place in places) else []
        )

    def visits(self) -> str | None:
        if self.trip.is_timed:
            return difference(self.got.visits, self.wanted.visits)
        shapes = (
            [(visit.zone, visit.exited_ms is None) for visit in result.visits] for result in (self.got, self.wanted)
        )
        return difference(*shapes) if self.strict else None

    def named(self) -> str | None:
        return self.got.named[0] if self.got.named else None

    def unheard_visits(self) -> Counter[str]:
        """Counts the real visits, and those that no logged stay overlaps. A zone's only one can be logged."""
        logged, real = stays_in(self.got.alerts), stays_in(self.wanted.alerts)
        calls, counts = Counter(zone for zone, _, _ in real), Counter(real=len(real))
        for zone, enter, leave in real:
            if not any(zone == other and since < leave and enter < until for other, since, until in logged):
                counts.update(unheard=1, only=calls[zone] == 1)
        return counts
