"""Prints verdicts."""

from __future__ import annotations

import itertools
import json
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from .play import Verdict, write_files
from .tracker import SECOND
from .trip import Trip
from .waits import surely_in_time


def share(part: int, whole: int) -> str:
    return f"{part} of {whole} ({100 * part / max(1, whole):.2f}%)"


def seeds_of(verdicts: Iterable[Verdict], most: int = 8) -> str:
    return " ".join(str(verdict.seed) for verdict in itertools.islice(verdicts, most))


def failing(verdicts: list[Verdict], prefix: str = "") -> list[Verdict]:
    return [verdict for verdict in verdicts if any(name.startswith(prefix) for name in verdict.faults)]


def report(verdicts: list[Verdict]) -> None:
    print(f"{'check':<12}{'strict':>8}{'default':>8}  first seeds")
    for check in sorted({name.split()[0] for verdict in verdicts for name in verdict.faults}):
        strict, default = (len(failing(verdicts, f"{check} {rules}")) for rules in ("strict", "default"))
        print(f"{check:<12}{strict:>8}{default:>8}  {seeds_of(failing(verdicts, check))}")
    print(f"\n{'habit':<36}{'trips':>7}" + "".join(f"{letter:>7}" for letter in "abcd") + f"{'any':>9}")
    for habit in sorted({habit for verdict in verdicts for habit in verdict.habits}):
        some = [verdict for verdict in verdicts if habit in verdict.habits]
        bad = failing(some)
        print(
            f"{habit:<36}{len(some):>7}"
            + "".join(f"{len(failing(bad, letter)):>7}" for letter in "abcd")
            + f"{len(bad) / len(some):>9.2%}"
        )
    print()
    for rules in "strict", "default":
        counts = sum((verdict.visits[rules] for verdict in verdicts), Counter[str]())
        print(
            f"Real visits with no alerts, {rules}: {share(counts['unheard'], counts['real'])},"
            f" of which {counts['only']} were their zone's only one"
        )


def report_beside(verdicts: list[Verdict], others: list[Verdict], other_launcher: str) -> None:
    pairs = list(zip(verdicts, others))
    broken = [mine for mine, other in pairs if mine.faults and not other.faults]
    mended = [mine for mine, other in pairs if other.faults and not mine.faults]
    print(f"\nRight with {other_launcher} and wrong here: {len(broken)}. The other way round: {len(mended)}")
    for verdict in broken[:40]:
        print(f"  {verdict.seed}: {', '.join(sorted(verdict.faults))}")


def describe(verdict: Verdict) -> None:
    trip = Trip.draw(verdict.seed)
    in_time, start_ms = surely_in_time(trip), trip.positions[0].taken_ms
    print(
        trip.tracker, *sorted(trip.habits), f"\n{'came at':>11}{'taken at':>11}{'index':>6}{'seq':>15}  zone", sep="\n"
    )
    for when, index in trip.arrivals:
        times = f"{(when - start_ms) / SECOND:>11.1f}{(trip.positions[index].taken_ms - start_ms) / SECOND:>11.1f}"
        print(
            f"{times}{index:>6}{trip.seq_of(index):>15}  {trip.zone_of(index) or '-':<8}"
            f"{'' if index in in_time else 'perhaps late'}"
        )
    for name, fault in sorted(verdict.faults.items()):
        print(f"{name}: {fault}")


def write_failures(folder: Path, verdicts: list[Verdict]) -> None:
    write_files(folder, [Trip.draw(verdict.seed) for verdict in verdicts])
    lines = (
        json.dumps({"seed": verdict.seed, "habits": sorted(verdict.habits), "faults": verdict.faults})
        for verdict in verdicts
    )
    (folder / "faults.ndjson").write_text("".join(line + "\n" for line in lines))
