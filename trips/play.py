"""Plays trips through `waypost replay`, and checks what comes out."""

from __future__ import annotations

import csv
import io
import itertools
import json
import os
import re
import subprocess
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

from .checks import Case
from .grid import zones_file
from .results import Alert, Result, Visit, strict_model
from .tracker import SECOND
from .trip import Trip, positions_file
from .waits import surely_in_time

TRIPS_IN_A_FILE = 1000


class ReplayFailed(Exception):
    pass


def millis(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * SECOND)


def replay(launcher: str, folder: Path, strict: bool) -> defaultdict[str, Result]:
    """Judges the folder's two files, and returns each device's result."""
    results: defaultdict[str, Result] = defaultdict(Result)

    def run(*options: str) -> str:
        command = [
            launcher,
            "replay",
            "--zones",
            str(folder / "zones.ndjson"),
            "--positions",
            str(folder / "positions.csv"),
            *options,
        ]
        java = {"WAYPOST_JAVA_OPTS": f"-Xmx2g -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Djava.io.tmpdir={folder}"}
        done = subprocess.run(
            command + ["--strict"] * strict, capture_output=True, text=True, check=False, env=java | os.environ
        )
        named = re.findall(r"^Device '([^']+)' of operator '[^']+' (.*)", done.stderr, re.MULTILINE)
        if done.returncode != bool(named) or not re.search(r"alerts? from", done.stderr):
            raise ReplayFailed(done.stderr[-2000:])
        for device, words in named:
            results[device].named.append(words)
        return done.stdout

    for row in map(json.loads, run().splitlines()):
        place = round(row["lat"] * 1e7), round(row["lon"] * 1e7)
        alert = Alert(
            row["type"],
            row["zone"],
            row["seq"],
            millis(row["time"]),
            place,
            row["epoch"],
            "late" in row,
            "presumed" in row,
        )
        results[row["device"]].alerts.append(alert)
    for row in csv.DictReader(io.StringIO(run("--visits"))):
        end = (millis(row["exited_at"]), round(float(row["dwell_s"]) * SECOND)) if row["exited_at"] else (None, None)
        results[row["device"]].visits.append(Visit(row["zone"], millis(row["entered_at"]), *end))
    return results


def write_files(folder: Path, trips: list[Trip]) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "zones.ndjson").write_text(zones_file())
    (folder / "positions.csv").write_text(positions_file(trips + [trip.twin() for trip in trips]))


def play(launcher: str, trips: list[Trip]) -> Iterator[tuple[Case, Case]]:
    """The case of each trip and that of its twin, by strict and by default rules."""
    with tempfile.TemporaryDirectory(prefix="sound-trips-") as name:
        write_files(Path(name), trips)
        results = {strict: replay(launcher, Path(name), strict) for strict in (True, False)}
    for trip in trips:
        twin, in_time = trip.twin(), surely_in_time(trip)
        for strict, by_device in results.items():
            wanted = strict_model(trip) if strict else by_device[twin.device]
            yield (
                Case(trip, in_time, strict, by_device[trip.device], wanted),
                Case(twin, set(twin.arrived()), strict, by_device[twin.device], wanted),
            )


@dataclass
class Verdict:
    seed: int
    habits: set[str]
    faults: dict[str, str] = field(default_factory=dict)  # By the check and the rules, such as "b-order strict".
    visits: dict[str, Counter[str]] = field(default_factory=dict)  # By the rules.


def judge(launcher: str, seeds: range) -> list[Verdict]:
    verdicts: dict[int, Verdict] = {}
    for case, twin in play(launcher, [Trip.draw(seed) for seed in seeds]):
        trip, rules = case.trip, "strict" if case.strict else "default"
        waits = "waits: all kept" if len(case.in_time) == len(trip.arrived()) else "waits: perhaps missed"
        verdict = verdicts.setdefault(trip.seed, Verdict(trip.seed, trip.habits | {waits}))
        verdict.faults |= {f"{check} {rules}": fault for check, fault in case.faults().items()}
        verdict.faults |= {f"twin {rules}": f"{check}: {fault}" for check, fault in twin.faults().items()}
        verdict.visits[rules] = case.unheard_visits()
    return list(verdicts.values())


def judge_all(launcher: str, seeds: range) -> list[Verdict]:
    subprocess.run([launcher, "--version"], check=True, stdout=subprocess.DEVNULL)  # A checkout builds once, here.
    files = [seeds[start:start + TRIPS_IN_A_FILE] for start in range(0, len(seeds), TRIPS_IN_A_FILE)]
    with ProcessPoolExecutor(min(6, len(os.sched_getaffinity(0)))) as pool:
        return [verdict for verdicts in pool.map(judge, itertools.repeat(launcher), files) for verdict in verdicts]
