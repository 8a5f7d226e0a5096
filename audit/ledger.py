"""An operator whose rows use every field at its extremes, in requests of any size, so that they can be read back."""

import csv
import io
import json
import threading
import time
from random import Random
from typing import Any

from .api import Api, Request, path_of
from .fleet import ODD_NAMES, RECORDED_START_MS
from .model import E7
from .record import Json, iso, millis
from .senders import as_csv, as_ndjson
from .stage import polygon

SENDERS = 2
DEVICES = ODD_NAMES + ["back\\slash", "no\u00a0break", "'=1", "-5"] + [f"van-{n}" for n in range(27)]
FIELDS = ["device", "epoch", "seq", "time", "lat", "lon", "accuracy_m", "speed_mps", "floor", "received_at"]
TIMES = ("time", "received_at")
# A row is planned in whole units: milliseconds, 1e-7 degrees and decimetres.
UNITS = {"lat": E7, "lon": E7, "accuracy_m": 10, "speed_mps": 10}
WHEN = (315_964_800_000, 4_102_444_800_000)
RANGES = {"epoch": (0, (1 << 31) - 1), "seq": (0, (1 << 53) - 1), "time": WHEN,
          "lat": (-90 * E7, 90 * E7), "lon": (-180 * E7, 180 * E7), "accuracy_m": (1, 60_000),
          "speed_mps": (0, 3000), "floor": (0, (1 << 53) - 1), "received_at": WHEN}
ZONE = {"type": "Feature", "id": "field", "geometry": polygon((0, 0), (0.01, 0), (0.01, 1), (0, 1)),
        "properties": {"linger_s": 3, "linger_when_silent": True}}


def planned(position: Json) -> Json:
    """A position that was read back, from JSON or CSV, in the units of the plan."""
    def whole(name: str, value: Any) -> Any:
        return (value if name == "device" else millis(value) if name in TIMES
                else round(float(value) * UNITS[name]) if name in UNITS else int(value))
    return {name: whole(name, position[name]) for name in FIELDS if position.get(name, "") != ""}


class Van:
    """Each field moves steadily, but now and then leaps anywhere, is left out, or stays where it leapt."""

    def __init__(self, name: str, random: Random) -> None:
        self._name, self._random = name, random
        self._wildness = random.choice([0, 0.002, 0.05, 0.5])
        self._now = {"epoch": 1, "seq": 1, "time": RECORDED_START_MS, "lat": E7 // 2, "lon": 0, "accuracy_m": 50,
                     "speed_mps": 0, "floor": 0, "received_at": RECORDED_START_MS}
        self._usual = {"lat", "lon", random.choice(["seq", "time"])} | {n for n in RANGES if random.random() < 0.6}

    def row(self) -> Json:
        random = self._random
        steps = {"seq": 1, "time": random.choice([1000, 1000, 1003]), "lat": random.randint(-99, 99),
                 "lon": random.randint(-9000, 9000), "speed_mps": random.randint(-2, 2), "received_at": 1001}
        row: Json = {"device": self._name}
        for name, (least, most) in RANGES.items():
            value = self._now[name] = min(most, max(least, self._now[name] + steps.get(name, 0)))
            if random.random() < self._wildness:
                value = random.choice([least, most, random.randint(least, most), max(least, value - 7)])
                if name not in ("lat", "lon") and random.random() < 0.1:
                    self._now[name] = value
            if name in ("lat", "lon") or (name in self._usual) != (random.random() < self._wildness):
                row[name] = value
        return row if "seq" in row or "time" in row else {**row, "seq": self._now["seq"]}


class Ledger:
    def __init__(self, api: Api, seed: int) -> None:
        self.api, self._seed = api, seed
        answer = api.call(Request(path_of("zones"), "POST", json.dumps(ZONE).encode()))
        api.await_in_force(answer.ok()["edit"])

    def send(self, sender: int, end: float) -> None:
        random = Random(f"{self._seed} ledger {sender}")
        vans = [Van(name, random) for name in DEVICES[sender::SENDERS]]
        known: set[str] = set()
        while time.monotonic() < end:
            rows = [random.choice(vans).row() for _ in range(random.choice([1, 1, 1, 1, 2, 3, 9, 60]))]
            self.api.call(Request(path_of("positions"), "POST", spell(rows, known, random).encode(), kind="entry",
                                  note={"rows": rows, "since_ms": round(time.time() * 1000)})).ok()
            known.update(row["device"] for row in rows)
            time.sleep(0.1)
        for name in DEVICES[sender::SENDERS]:
            # An impossible jump would keep the whole cluster from being settled for 15 minutes.
            self.api.call(Request(path_of("devices", name), "DELETE"))

    def probe(self, stop: threading.Event) -> None:
        """Keeps reading one device's positions for a period."""
        random = Random(f"{self._seed} ledger")
        while not stop.wait(0.5):
            first_ms = random.choice([RECORDED_START_MS + random.randrange(900) * 1000, random.randint(*WHEN)])
            period = first_ms, first_ms + random.choice([1000, 60_000, 10**11])
            device = random.choice(DEVICES)
            path = path_of("positions", device=device, format="json", limit=50_000,
                           **dict(zip(("from", "to"), map(iso, period))))
            self.api.once(random.choice(self.api.urls),
                          Request(path, kind="probe_period", note={"subject": device, "period": period}, timeout_s=3))

    def read_back(self) -> None:
        table = list(csv.DictReader(io.StringIO(self.api.get("positions"), newline="")))
        self.api.recorder.add("ledger", json=list(map(planned, self.api.pages("positions", "positions", limit=997))),
                              csv=list(map(planned, table)))


def spell(rows: list[Json], known: set[str], random: Random) -> str:
    def spelled(name: str, value: Any) -> Any:
        return value / UNITS[name] if name in UNITS else random.choice([value, iso(value)]) if name in TIMES else value
    objects = [{name: spelled(name, row[name]) for name in random.sample(list(row), len(row))} for row in rows]
    # In CSV, an apostrophe before a formula is an escape, and a new device's no-break space becomes a plain one.
    may_be_csv = not any(name.startswith("'") or "\u00a0" in name and name not in known
                         for name in (row["device"] for row in rows))
    return random.choice([as_ndjson(objects), json.dumps(objects),
                          "\n".join(json.dumps(each, ensure_ascii=False, separators=(",", ":")) for each in objects),
                          *([as_csv(objects, FIELDS)] if may_be_csv else [])])
