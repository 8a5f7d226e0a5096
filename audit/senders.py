"""Sends a fleet's zones and positions, in every format, retrying through failures."""

import csv
import gzip
import io
import json
import time
from random import Random

from .api import Api, Request, path_of
from .fleet import TICK_S, Fleet, effective_ms
from .model import E7, Row
from .record import Json, iso

EDIT_LEAD_MS = 2000
MOST_TICKS_A_REQUEST = 6
FIELDS = ["device", "seq", "time", "lat", "lon"]
MALFORMED = {"device": "malformed", "seq": 1, "time": 1, "lat": 91, "lon": 0}


def fields_of(row: Row) -> Json:
    fields = {"device": row.device, "seq": row.seq, "time": row.time_ms if row.seq % 2 else iso(row.time_ms),
              "lat": row.lat_e7 / E7, "lon": row.lon_e7 / E7}
    if row.seq == row.time_ms:
        del fields["seq"]
    return fields


def as_csv(rows: list[Json], fields: list[str] = FIELDS) -> str:
    text = io.StringIO()
    writer = csv.DictWriter(text, fields)
    writer.writeheader()
    writer.writerows(rows)
    return text.getvalue()


def as_ndjson(objects: list[Json]) -> str:
    return "".join(json.dumps(each) + "\n" for each in objects)


class Senders:
    def __init__(self, api: Api, fleet: Fleet) -> None:
        self._api, self._fleet = api, fleet
        self._edits_to_come = list(fleet.features)

    def edit(self, up_to_ms: float) -> None:
        """Saves the revisions dated up to a time. Dated revisions may be sent twice, so a retry is safe."""
        due = [feature for feature in self._edits_to_come if effective_ms(feature) <= up_to_ms]
        answer = self._api.call(Request(path_of("zones"), "POST", as_ndjson(due).encode(), kind="edit",
                                        note={"operator": self._fleet.operator, "features": due}))
        if answer.status != 200:
            self._api.await_in_force(answer.ok()["edit"])
        self._edits_to_come = self._edits_to_come[len(due):]

    def keep_editing(self) -> None:
        while self._edits_to_come:
            next_ms = effective_ms(self._edits_to_come[0])
            time.sleep(max(0, (next_ms - EDIT_LEAD_MS) / 1000 - time.time()))
            self.edit(next_ms)

    def drive(self, gateway: int, start: float) -> None:
        """One request at a time. A gateway that has fallen behind joins several ticks."""
        random = Random(gateway)
        batches = self._fleet.batches[gateway]
        tick = 0
        while tick < len(batches):
            time.sleep(max(0, start + tick * TICK_S - time.monotonic()))
            end = max(tick + 1, min(int((time.monotonic() - start) / TICK_S), tick + MOST_TICKS_A_REQUEST))
            rows = [row for batch in batches[tick:end] for row in batch]
            if rows:
                self._await_edits(max(row.time_ms for row in rows))
                self._send(rows, random)
            tick = end

    def _await_edits(self, time_ms: int) -> None:
        self._api.until("the zones are edited",
                        lambda: all(effective_ms(each) > time_ms for each in self._edits_to_come[:1]))

    def _send(self, rows: list[Row], random: Random) -> None:
        objects = [fields_of(row) for row in rows]
        form = random.choice(["csv", "ndjson", "json"])
        bad_lines = []
        if form != "json" and random.random() < 0.2:
            index = random.randrange(len(objects))
            objects.insert(index, MALFORMED)
            bad_lines = [index + (2 if form == "csv" else 1)]
        body = (as_csv(objects) if form == "csv" else as_ndjson(objects) if form == "ndjson" else json.dumps(objects))
        packed = gzip.compress(body.encode()) if random.random() < 0.3 else body.encode()
        self._api.call(Request(path_of("positions"), "POST", packed, kind="send",
                               note={"operator": self._fleet.operator, "rows": rows, "bad_lines": bad_lines})).ok()
