"""What a story is told with: an operator of its own, a few places, and claims that go into the record."""

import json
import math
import time
from contextlib import contextmanager
from dataclasses import dataclass
from random import Random
from typing import Any, Callable, Iterator

from .api import Answer, Api, Request, path_of
from .record import Json, iso, millis
from .senders import as_ndjson

Place = tuple[float, float]
START_MS = millis("2026-03-01T08:00:00Z")


def now_ms() -> int:
    return round(time.time() * 1000)


def place(east_m: float, north_m: float = 0) -> Place:
    """Metres from 10 E, 50 N, by the lengths of a WGS 84 degree there."""
    return round(10 + east_m / 71_696, 7), round(50 + north_m / 111_229, 7)


def box(west_m: float, east_m: float, half_height_m: float = 100) -> Json:
    (west, south), (east, north) = place(west_m, -half_height_m), place(east_m, half_height_m)
    return polygon((west, south), (east, south), (east, north), (west, north))


def parked(east_m: float, count: int, spread_m: float) -> list[Place]:
    random = Random(count)
    return [place(random.gauss(east_m, spread_m), random.gauss(0, spread_m)) for _ in range(count)]


def polygon(*corners: Place) -> Json:
    return {"type": "Polygon", "coordinates": [[*corners, corners[0]]]}


def ring(vertices: int) -> Json:
    angles = (2 * math.pi * n / vertices for n in range(vertices))
    return polygon(*(place(20_000 * math.cos(angle), 20_000 * math.sin(angle)) for angle in angles))


YARD = box(-100, 100)
IN, OUT, FAR = place(0), place(200), place(5000)


def trip(places: list[Place], seq: int = 1, step_s: float = 5, start_ms: int | None = None, **more: Any) -> list[Json]:
    """Positions numbered from `seq`. Unless `start_ms` is given, their times follow from their numbers."""
    first_ms = START_MS + round(seq * step_s * 1000) if start_ms is None else start_ms
    return [{"device": "truck", "seq": seq + n, "time": iso(first_ms + round(n * step_s * 1000)),
             "lon": lon, "lat": lat, **more} for n, (lon, lat) in enumerate(places)]


def without(name: str, rows: list[Json]) -> list[Json]:
    return [{field: value for field, value in row.items() if field != name} for row in rows]


def alert(kind: str, seq: Any = ..., **fields: Any) -> Json:
    """An expected alert. A field that is None must be absent, as flags are unless named, and `...` is anything."""
    expected: Json = {"type": kind, "seq": seq, "presumed": None, "late": None, "crossed": None, **fields}
    return {name: value for name, value in expected.items() if value is not ...}


class TooSlow(Exception):
    """A failure delayed a story past a wait that it relies on, so its outcome is not defined."""


class Stage:
    def __init__(self, admin: Api, operator: str, story: "Story", undelayed_until: float = 0) -> None:
        self.undelayed_until = undelayed_until
        self.admin, self.operator, self.name = admin, operator, story.name
        self.api = admin.new_operator(operator, story.strict)
        self.slowest_send_s = 0.0
        self.waited_long = False
        self._revisions: dict[str, int] = {}

    def request(self, method: str, path: str, body: str | None = None, **headers: str) -> Answer:
        return self.api.call(Request(path, method, None if body is None else body.encode(), headers))

    def as_admin(self, method: str, path: str, body: str) -> Answer:
        return self.admin.call(Request(path, method, body.encode()))

    def zone(self, geometry: Json | None, zone: str = "yard", **properties: Any) -> str:
        """Makes the next revision, once however often a try is repeated. Returns the edit, which is in force."""
        before = self._revisions.get(zone, 0)
        condition = {"If-Match": f'"{before}"'} if before > 0 else {"If-None-Match": "*"}
        feature = json.dumps({"type": "Feature", "geometry": geometry, "properties": properties})
        answer = self.request("PUT" if geometry else "DELETE", path_of("zones", zone),
                              feature if geometry else None, **condition)
        if answer.status in (404, 412):
            revisions = self.api.get("zones", zone, "revisions")["revisions"]
            self.claim("an earlier try made the revision", len(revisions), abs(before) + 1)
            edit: str = revisions[-1]["edit"]
        else:
            edit = answer.ok()["edit"]
        if answer.status != 200:
            self.api.await_in_force(edit)
        self._revisions[zone] = (abs(before) + 1) * (1 if geometry else -1)  # Negative while deleted.
        return edit

    def send(self, rows: list[Json]) -> None:
        began = time.monotonic()
        answer = self.request("POST", path_of("positions"), as_ndjson(rows)).ok()
        self.slowest_send_s = max(self.slowest_send_s, time.monotonic() - began)
        self.claim("every row is saved", answer, {"saved": len(rows), "malformed": []})

    def judged(self, rows: list[Json]) -> None:
        self.send(rows)
        self.api.await_settled()

    @contextmanager
    def within(self, limit_s: float) -> Iterator[None]:
        began = time.monotonic()
        yield
        if time.monotonic() - began > limit_s:
            raise TooSlow()

    def claim(self, what: str, got: Any, wanted: Any) -> None:
        self.api.recorder.add("claim", story=self.name, operator=self.operator, what=what, got=got, wanted=wanted)

    def expect(self, *alerts: Json) -> None:
        """The whole log so far, once everything is judged."""
        self.api.await_settled()
        self.claim("the log", self.api.alerts(), alerts)


@dataclass(frozen=True)
class Story:
    name: str
    tell: Callable[[Stage], None]
    takes_s: float
    strict: bool


STORIES: list[Story] = []


def story(takes_s: float = 0, strict: bool = False) -> Callable[[Callable[[Stage], None]], None]:
    """Registers a story. `takes_s` is how long it waits in a calm cluster."""
    return lambda tell: STORIES.append(Story(tell.__name__, tell, takes_s, strict))
