"""A vehicle, and the positions that its tracker takes. Its counter and clock are sound."""

from __future__ import annotations

import math
import random
from collections.abc import Iterator
from dataclasses import dataclass

from .grid import Place, SOUTH, SQUARES, SQUARE_LAT, SQUARE_LON, SQUARE_M, WEST

SECOND, MINUTE, HOUR = 1000, 60_000, 3_600_000
START_MS = 1_772_409_600_000  # 2026-03-02


@dataclass(frozen=True)
class Tracker:
    fields: str  # "seq+time", "time" or "seq"
    interval_s: int
    pace: str
    at_stops: str
    noise_m: float
    offset_ms: int
    whole_seconds: bool
    first_seq: int

    @staticmethod
    def draw(rng: random.Random) -> Tracker:
        offset_ms = rng.choice([0] * 8 + [7 * SECOND, 18 * SECOND, 4 * MINUTE, HOUR, 9 * HOUR]) * rng.choice([-1, 1])
        return Tracker(
            fields=rng.choice(["seq+time"] * 5 + ["time"] * 3 + ["seq"] * 2),
            interval_s=rng.choice([1, 2, 5, 5, 5, 10, 15, 30, 30, 60, 60, 120, 300, 900, 3600, 7200]),
            pace=rng.choice(
                ["even", "even", "even", "jittered", "uneven", "uneven", "adaptive", "by distance", "sleeps"]
            ),
            at_stops=rng.choice(["wanders", "wanders", "holds its place", "fixed coordinates"]),
            noise_m=rng.choice([0.5, 2, 2, 4]),
            offset_ms=offset_ms,
            whole_seconds=rng.random() < 0.6,
            first_seq=rng.choice([1, 1, rng.randint(2, 50_000), rng.randint(10**5, 10**9)]),
        )

    def habits(self) -> set[str]:
        rate = "1-15 s" if self.interval_s <= 15 else "30-120 s" if self.interval_s <= 120 else "5 min-2 h"
        clock = "offset" if self.offset_ms and self.fields != "seq" else "true or none"
        return {
            f"sends: {self.fields}",
            f"interval: {rate}",
            f"pace: {self.pace}",
            f"stops: {self.at_stops}",
            f"clock: {clock}",
        }


@dataclass(frozen=True)
class Leg:
    """A drive from rest to rest, or a stop if its ends are the same."""

    start_s: float
    end_s: float
    origin: Place
    goal: Place

    @property
    def is_stop(self) -> bool:
        return self.origin == self.goal

    def place_at(self, time_s: float) -> Place:
        span, gone = self.end_s - self.start_s, time_s - self.start_s
        ramp = min(12.0, span / 2)  # It gathers speed for so long, and brakes for as long.
        if gone < ramp:
            driven = gone**2 / (2 * ramp)
        else:
            driven = gone - ramp / 2 - max(0.0, gone - span + ramp) ** 2 / (2 * ramp)
        share = driven / (span - ramp)
        return (
            self.origin[0] + share * (self.goal[0] - self.origin[0]),
            self.origin[1] + share * (self.goal[1] - self.origin[1]),
        )


def route(rng: random.Random, interval_s: int) -> Iterator[Leg]:
    """An endless round among a few sites, with stops and with turns back. Most sites are in zones."""
    reach = min(SQUARES // 2 - 1, 1 + interval_s * rng.choice([2, 6, 15]) * 12 // SQUARE_M)
    squares = rng.sample(range((2 * reach + 1) ** 2), rng.randint(2, 7))

    def coordinate(step: int) -> float:
        within = rng.uniform(60, 190) if rng.random() < 0.85 else rng.uniform(0, SQUARE_M)
        return (SQUARES // 2 - reach + step) * SQUARE_M + within

    sites = [(coordinate(n % (2 * reach + 1)), coordinate(n // (2 * reach + 1))) for n in squares]
    now, here, before = 0.0, sites[0], sites[1]
    while True:
        if rng.random() < 0.75:
            stop_s = interval_s * rng.choice([1, 3, 6, 12, 30]) * rng.uniform(0.7, 1.4)
            yield Leg(now, now + stop_s, here, here)
            now += stop_s
        goal = before if rng.random() < 0.3 else rng.choice([site for site in sites if site != here])
        drive_s = 12 + math.dist(here, goal) / rng.choice([3, 8, 14, 14, 25])
        yield Leg(now, now + drive_s, here, goal)
        now, here, before = now + drive_s, goal, here


def next_step_s(rng: random.Random, tracker: Tracker, leg: Leg, now_s: float) -> float:
    interval, until_it_moves = tracker.interval_s, leg.end_s - now_s + tracker.interval_s * rng.uniform(0.1, 1)
    match tracker.pace:
        case "jittered":
            return interval * rng.uniform(0.85, 1.15)
        case "uneven":
            return interval * rng.choice([0.25, 0.5, 1, 1, 2, 2.5, 5]) * rng.uniform(0.8, 1.2)
        case "adaptive" if leg.is_stop:
            return min(6 * interval, until_it_moves)
        case "by distance" if leg.is_stop:
            return min(20 * interval, until_it_moves)
        case "by distance":
            return interval * 12 * (leg.end_s - leg.start_s) / math.dist(leg.origin, leg.goal) * rng.uniform(0.9, 1.1)
        case "sleeps" if leg.is_stop and now_s - leg.start_s > 2 * interval:
            return max(interval, until_it_moves)
    return interval


@dataclass(frozen=True)
class Position:
    taken_ms: int  # By the true clock.
    lat: int
    lon: int

    @property
    def place(self) -> tuple[int, int]:
        return self.lat, self.lon


def take_positions(rng: random.Random, tracker: Tracker) -> list[Position]:
    count = rng.randint(12, 60) if rng.random() < 0.55 else rng.randint(60, 200 if rng.random() < 0.8 else 600)
    start_ms, legs = START_MS + rng.randrange(3600) * SECOND, route(rng, tracker.interval_s)
    leg, now_s, slept_s = next(legs), 0.0, 0.0
    positions: list[Position] = []
    stood_in = None
    while len(positions) < count and (now_s + slept_s < 40 * 3600 or len(positions) < 8):
        while leg.end_s <= now_s:
            if leg.is_stop and tracker.pace == "sleeps" and rng.random() < 0.3:
                slept_s += rng.choice([600, 3600, 8 * 3600])
            leg = next(legs)
        east, north = leg.place_at(now_s)
        if not (leg.is_stop and tracker.at_stops == "fixed coordinates"):
            east, north = rng.gauss(east, tracker.noise_m), rng.gauss(north, tracker.noise_m)
        lat, lon = SOUTH + round(north / SQUARE_M * SQUARE_LAT), WEST + round(east / SQUARE_M * SQUARE_LON)
        if leg is stood_in and tracker.at_stops == "holds its place":
            lat, lon = positions[-1].lat, positions[-1].lon
        positions.append(Position(start_ms + round((now_s + slept_s) * SECOND), lat, lon))
        stood_in = leg if leg.is_stop else None
        step_s = max(1.0, next_step_s(rng, tracker, leg, now_s))
        now_s += round(step_s) if tracker.whole_seconds else round(step_s, 3)
    return positions
