"""Seeded fleets: zones with dated revisions, tracks, and the disorder in which gateways send them."""

import math
from dataclasses import dataclass
from random import Random

from .model import E7, Row
from .record import Json, iso, millis

TICK_S = 0.5
GATEWAYS = 3
ZONES = 8
# Vertices and exact positions lie on one lattice, so that many positions fall exactly on an edge.
CELL_E7 = 1000
SIDE_CELLS = 80
WEST_E7, SOUTH_E7 = -40 * CELL_E7, 51 * E7
RECORDED_START_MS = millis("2026-03-01T08:00:00Z")
CALM_TICKS = 8
ODD_NAMES = ["007", "1e5", "a,b", 'say "hi"', "Żółć 🚚", "a/b?c#d%20", "=1+1", "null", "x" * 256]
COUNTERS = ["from_one", "from_one", "from_anywhere", "wraps_16", "wraps_32", "restarts", "none"]


@dataclass(frozen=True)
class Kind:
    name: str
    strict: bool
    step_ms: int
    live: bool


KINDS = [Kind("recorded", True, 10_000, False), Kind("live", True, 500, True), Kind("noisy", False, 10_000, False)]


class Fleet:
    """One operator's plan. Device and zone ids are the same in every fleet, and their places differ.

    Every position arrives within its wait: small reorderings stay inside one request, and a backlog starts a few
    requests after its outage ends. Live devices never stand still, so no edit may presume anything about them.
    """

    def __init__(self, operator: str, kind: Kind, seed: int, devices: int, ticks: int, now_ms: int) -> None:
        self.operator, self.kind, self._ticks = operator, kind, ticks
        self._random = Random(f"{seed} {kind.name}")
        self._start_ms = now_ms if kind.live else RECORDED_START_MS
        self.zones = ODD_NAMES[:3] + [f"zone-{n}" for n in range(3, ZONES)]
        self.features = sorted((feature for zone in self.zones for feature in self._history(zone)), key=effective_ms)
        names = (ODD_NAMES + [f"truck-{n}" for n in range(devices)])[:devices]
        self.counters = {name: COUNTERS[n % len(COUNTERS)] for n, name in enumerate(names)}
        self.batches: list[list[list[Row]]] = [[[] for _ in range(ticks)] for _ in range(GATEWAYS)]
        for n, name in enumerate(names):
            self._deliver(self._track(name), self.batches[n % GATEWAYS])

    def _history(self, zone: str) -> list[Json]:
        random = self._random
        centre = random.randint(10, 70), random.randint(10, 70)
        history: list[Json] = []
        tick = -100
        while tick < self._ticks - CALM_TICKS:
            time_ms = self._start_ms + tick * self.kind.step_ms + random.choice([0, 230, 280])
            properties: Json = {"effective_at": iso(time_ms)}
            deletes = history and history[-1]["geometry"] and random.random() < 0.25
            if not deletes and random.random() < 0.7:
                properties["linger_s"] = random.randint(1, 4) * max(1, self.kind.step_ms // 1000)
            history.append({"type": "Feature", "id": zone, "properties": properties,
                            "geometry": None if deletes else self._polygon(*centre)})
            tick = max(tick, 0) + random.randint(6, 60)
        return history

    def _polygon(self, x: int, y: int) -> Json:
        """A star, in either winding, at times with a hole."""
        random = self._random
        corners = random.randint(5, 9)
        spokes = [(2 * math.pi * n / corners, random.uniform(8, 22)) for n in range(corners)]
        star = [(round(x + r * math.cos(a)), round(y + r * math.sin(a))) for a, r in spokes]
        rings = [star[::random.choice([1, -1])]]
        if random.random() < 0.4:
            rings.append([(x - 3, y - 3), (x + 3, y - 3), (x + 3, y + 3), (x - 3, y + 3)])
        return {"type": "Polygon", "coordinates": [
            [[(WEST_E7 + a * CELL_E7) / E7, (SOUTH_E7 + b * CELL_E7) / E7] for a, b in ring + ring[:1]]
            for ring in rings]}

    def _track(self, device: str) -> list[Row]:
        random = self._random
        x, y, heading = random.uniform(0, SIDE_CELLS), random.uniform(0, SIDE_CELLS), random.uniform(0, 7)
        turn_tick = random.randint(CALM_TICKS, self._ticks - CALM_TICKS)
        rows, parked = [], 0
        for tick in range(self._ticks):
            if parked or not self.kind.strict and tick >= self._ticks - CALM_TICKS:
                parked -= 1
            else:
                is_away = max(abs(x - SIDE_CELLS / 2), abs(y - SIDE_CELLS / 2)) > SIDE_CELLS / 2
                heading += 0.5 if is_away else random.gauss(0, 0.15)
                x, y = x + 3 * math.cos(heading), y + 3 * math.sin(heading)
                parked = random.randint(3, 25) if not self.kind.live and random.random() < 0.05 else 0
            east, north = self._measure(x, y, tick)
            time_ms = self._start_ms + tick * self.kind.step_ms
            epoch, seq = count(self.counters[device], tick, turn_tick, time_ms)
            rows.append(Row(device, epoch, seq, time_ms, WEST_E7 + east, SOUTH_E7 + north))
        return rows

    def _measure(self, x: float, y: float, tick: int) -> tuple[int, int]:
        random = self._random
        if self.kind.strict:
            return round(x) * CELL_E7 + random.choice([0, 0, 0, 1, -1]), round(y) * CELL_E7
        # Tracks end standing still, since a jump at the very end would be held for half a minute.
        spread = 0 if tick >= self._ticks - CALM_TICKS else 25 if random.random() < 0.03 else 0.4
        return round(random.gauss(x, spread) * CELL_E7), round(random.gauss(y, spread) * CELL_E7)

    def _deliver(self, track: list[Row], batches: list[list[Row]]) -> None:
        random = self._random
        may_reorder = self.counters[track[0].device] != "restarts"
        tick = 0
        while tick < len(track):
            outage = max(4, 20_000 // self.kind.step_ms) + random.randint(1, 12)
            luck = random.random() if may_reorder and tick >= CALM_TICKS else 1
            if luck < 0.02 and tick + outage + 2 * CALM_TICKS < len(track):
                tick = self._outage(track, batches, tick, tick + outage)
            elif luck < 0.08 and tick + 4 < len(track):
                batches[tick + 3] += random.sample(track[tick:tick + 4], 4)
                tick += 4
            else:
                batches[tick].append(track[tick])
                tick += 1
            if random.random() < 0.05:
                again = track[random.randrange(max(0, tick - 100), tick)]
                batches[tick - 1].append(again._replace(lat_e7=again.lat_e7 + random.choice([0, 20 * CELL_E7])))

    def _outage(self, track: list[Row], batches: list[list[Row]], first: int, end: int) -> int:
        """Sends a backlog oldest first, newest first or shuffled, among live positions. Returns the next tick."""
        backlog = track[first:end]
        backlog = self._random.choice([backlog, backlog[::-1], self._random.sample(backlog, len(backlog))])
        share = math.ceil(len(backlog) / self._random.randint(1, CALM_TICKS - 2))
        for n in range(CALM_TICKS):
            batches[end + n] += [track[end + n]] + backlog[max(0, n - 1) * share:n * share]
        return end + CALM_TICKS


def effective_ms(feature: Json) -> int:
    return millis(feature["properties"]["effective_at"])


def count(counter: str, tick: int, turn_tick: int, time_ms: int) -> tuple[int, int]:
    """A position's epoch and seq. Counters that wrap or restart do so at `turn_tick`."""
    if counter.startswith("wraps"):
        size = 1 << int(counter[-2:])
        return divmod(size + tick - turn_tick, size)
    if counter == "restarts":
        return (0, 1 + tick) if tick < turn_tick else (1, 1 + tick - turn_tick)
    return 0, {"from_one": 1 + tick, "from_anywhere": 123_456 + tick, "none": time_ms}[counter]
