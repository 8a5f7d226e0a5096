"""Checks the checks: timely trips must pass them, and spoilt results must not."""

from __future__ import annotations

import dataclasses
from collections import Counter
from collections.abc import Iterator

from .checks import Case
from .play import play
from .results import Result
from .trip import Trip


def tamperings(case: Case) -> Iterator[tuple[str, Result]]:
    """Spoilt copies of a right result, each with the check that must notice."""
    alerts, visits, change = case.got.alerts, case.got.visits, dataclasses.replace
    first = alerts[0]
    its_exit = next(alert for alert in alerts if alert.type == "exit" and alert.zone == first.zone)
    yield "a-alerts", change(case.got, alerts=[alert for alert in alerts if alert.zone != first.zone])
    yield "b-epoch", change(case.got, alerts=[change(first, epoch=1), *alerts[1:]])
    yield "b-false", change(case.got, alerts=[change(first, zone="z99-99"), *alerts[1:]])
    yield "b-false", change(case.got, alerts=[change(first, time_ms=first.time_ms - 1), *alerts[1:]])
    yield "b-seq", change(case.got, alerts=[change(first, seq=-1), *alerts[1:]])
    yield "b-repeated", change(case.got, alerts=[*alerts, first])
    yield "b-order", change(case.got, alerts=alerts[1:])
    yield "b-order", change(case.got, alerts=[first, change(its_exit, time_ms=first.time_ms - 1)])
    if case.strict:
        yield "b-state", change(case.got, alerts=[alert for alert in alerts if alert != its_exit])
    yield "c-visits", change(case.got, visits=visits[1:])
    yield "c-visits", change(case.got, visits=[change(visits[0], dwell_ms=1), *visits[1:]])
    yield "d-named", change(case.got, named=["a guess"])


def check_checker(launcher: str, seeds: range) -> bool:
    counts: Counter[str] = Counter()
    for _, case in play(launcher, [Trip.draw(seed) for seed in seeds]):
        alerts = case.got.alerts
        counts.update(timely=1, failed=bool(case.faults()))
        has_visit = any(alert.type == "exit" and alert.zone == alerts[0].zone for alert in alerts)
        if has_visit and case.trip.is_timed and not any(alert.presumed for alert in alerts):
            for check, result in tamperings(case):
                counts.update(spoilt=1, passed=check not in dataclasses.replace(case, got=result).faults())
    print("{failed} of {timely} timely cases failed; {passed} of {spoilt} spoilt results passed".format_map(counts))
    return counts["spoilt"] > 0 and not counts["failed"] and not counts["passed"]
