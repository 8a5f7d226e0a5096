"""Alerts and visits, and what strict rules must make of a trip."""

from __future__ import annotations

import itertools
import math
from dataclasses import dataclass, field

from .grid import LINGER_S, lingers
from .tracker import SECOND
from .trip import Trip


@dataclass(frozen=True)
class Alert:
    type: str
    zone: str
    seq: int
    time_ms: int
    place: tuple[int, int] = field(repr=False)
    epoch: int = 0
    late: bool = False
    presumed: bool = False


@dataclass(frozen=True)
class Visit:
    zone: str
    entered_ms: int
    exited_ms: int | None
    dwell_ms: int | None


@dataclass
class Result:
    alerts: list[Alert] = field(default_factory=list)
    visits: list[Visit] = field(default_factory=list)
    named: list[str] = field(default_factory=list)


def strict_model(trip: Trip) -> Result:
    """Each position that arrives at all, in order, is inside or not."""
    result = Result()
    stays = [(zone, list(indexes)) for zone, indexes in itertools.groupby(trip.arrived(), trip.zone_of)]
    for (zone, stay), after in itertools.zip_longest(stays, stays[1:]):
        if zone is None:
            continue
        entered, exited = trip.time_of(stay[0]), trip.time_of(after[1][0]) if after else None
        lingered = [i for i in stay if lingers(zone) and trip.time_of(i) - entered >= LINGER_S * SECOND]
        for kind, indexes in ("enter", stay), ("linger", lingered), ("exit", after[1] if after else []):
            result.alerts += [
                Alert(kind, zone, trip.seq_of(i), trip.time_of(i), trip.positions[i].place) for i in indexes[:1]
            ]
        result.visits.append(Visit(zone, entered, exited, exited and exited - entered))
    return result


def stays_in(alerts: list[Alert]) -> list[tuple[str, int, float]]:
    """The zone of each logged stay, and the `seq` of its enter and of its exit."""
    stays: list[tuple[str, int, float]] = []
    entered: dict[str, int] = {}
    for alert in alerts:
        if alert.type == "enter":
            entered[alert.zone] = alert.seq
        elif alert.type == "exit" and alert.zone in entered:
            stays.append((alert.zone, entered.pop(alert.zone), alert.seq))
    return stays + [(zone, seq, math.inf) for zone, seq in entered.items()]
