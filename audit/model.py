"""What a strict operator's alerts must be: integer geometry and the rules of docs/concepts, with no shortcuts."""

import hashlib
from dataclasses import dataclass
from typing import Iterator, NamedTuple

from .record import Json, millis

E7 = 10_000_000
Ring = list[tuple[int, int]]


class Row(NamedTuple):
    """A position. Its `epoch` is the truth, which is never sent. With no counter, `seq` is the time."""

    device: str
    epoch: int
    seq: int
    time_ms: int
    lon_e7: int
    lat_e7: int


@dataclass(frozen=True)
class Revision:
    zone: str
    number: int
    effective_ms: int
    linger_ms: int | None
    rings: list[Ring]

    @staticmethod
    def of(feature: Json, number: int) -> "Revision":
        properties = feature["properties"]
        rings = feature["geometry"]["coordinates"] if feature["geometry"] else []
        return Revision(feature["id"], number, millis(properties["effective_at"]),
                        properties["linger_s"] * 1000 if "linger_s" in properties else None,
                        [[(round(lon * E7), round(lat * E7)) for lon, lat in ring] for ring in rings])

    def covers(self, row: Row) -> bool:
        x, y, inside = row.lon_e7, row.lat_e7, False
        for ring in self.rings:
            for (ax, ay), (bx, by) in zip(ring, ring[1:]):
                if ay <= y <= by or by <= y <= ay:
                    side = (bx - ax) * (y - ay) - (by - ay) * (x - ax)
                    if side == 0 and min(ax, bx) <= x <= max(ax, bx):
                        return True
                    if (ay > y) != (by > y) and (side > 0) == (by > ay):
                        inside = not inside
        return inside


def digest(digits: int, *fields: object) -> str:
    return hashlib.sha256("".join(f"{field}\n" for field in fields).encode()).hexdigest()[:digits]


def episode_of(enter: Json) -> str:
    return digest(16, *(enter[name] for name in ("operator", "device", "zone", "revision", "epoch", "seq")))


def id_of(alert: Json) -> str:
    return digest(32, *(alert[name] for name in ("operator", "device", "zone", "revision", "episode", "type")))


def plain(alert: Json) -> Json:
    """An alert with its times in milliseconds and its place in 1e-7 degrees, so that spelling does not matter."""
    times: Json = {name: millis(alert[name]) for name in ("time", "entered_at", "last_inside_at") if name in alert}
    return {**alert, **times, "lat": round(alert["lat"] * E7), "lon": round(alert["lon"] * E7)}


class Pair:
    """One device and one zone. It gives alerts in the form of `plain`."""

    def __init__(self, operator: str, revisions: list[Revision]) -> None:
        self._operator = operator
        self._revisions = revisions
        self._enter: Json | None = None
        self._last_inside_ms = 0
        self._lingered = False
        self._unobserved_ms = 0

    def judge(self, track: list[Row]) -> Iterator[Json]:
        to_come, revision, last = list(self._revisions), None, None
        for row in track:
            restarted = last is not None and row.epoch > last.epoch and last.seq + 1 not in (1 << 16, 1 << 32)
            while to_come and to_come[0].effective_ms <= row.time_ms:
                revision = to_come.pop(0)
                if last and revision.covers(last) == revision.covers(row) != bool(self._enter):
                    last = last._replace(time_ms=self._advance(last, revision.effective_ms, restarted))
                    yield self._cross(revision, last, row, cause="zone_edit")
            if last:
                self._advance(last, row.time_ms, restarted)
            if revision and revision.covers(row) != bool(self._enter):
                yield self._cross(revision, row, row, **({} if last else {"first_seen": True}))
            if revision and self._enter:
                self._last_inside_ms = row.time_ms
                due = revision.linger_ms is not None and row.time_ms - self._enter["time"] >= revision.linger_ms
                if due and not self._lingered:
                    self._lingered = True
                    yield self._alert("linger", revision, row, row)
            last = row

    def _advance(self, last: Row, time_ms: int, restarted: bool) -> int:
        """Nobody knows what a restart cut off, so the step across one is unobserved."""
        self._unobserved_ms += time_ms - last.time_ms if restarted else 0
        return time_ms

    def _cross(self, revision: Revision, row: Row, decider: Row, **more: object) -> Json:
        alert = {**self._alert("exit" if self._enter else "enter", revision, row, decider), **more}
        self._enter = None if self._enter else alert
        self._last_inside_ms, self._lingered, self._unobserved_ms = row.time_ms, False, 0
        return alert

    def _alert(self, kind: str, revision: Revision, row: Row, decider: Row) -> Json:
        alert = {"type": kind, "operator": self._operator, "device": row.device, "zone": revision.zone,
                 "revision": revision.number, "epoch": row.epoch, "seq": row.seq, "decided_seq": decider.seq,
                 "time": row.time_ms, "lat": row.lat_e7, "lon": row.lon_e7, "cause": "movement"}
        if self._enter:
            dwell_ms = row.time_ms - self._enter["time"]
            alert.update(entered_at=self._enter["time"], last_inside_at=self._last_inside_ms, dwell_s=dwell_ms / 1000,
                         unobserved_s=min(dwell_ms, (self._unobserved_ms + 50) // 100 * 100) / 1000)
        alert["episode"] = episode_of(self._enter or alert)
        return {**alert, "id": id_of(alert)}
