"""Operators that try to take more than their share. Each runs in a process of its own, so as not to slow the others."""

import http.client
import itertools
import json
import random
import threading
import time
from collections import Counter
from contextlib import closing
from typing import Callable, Iterator

from .api import NO_ANSWER, connect, path_of
from .record import Json
from .senders import as_ndjson
from .stage import IN, YARD, ring

# A body may be left unread for 10 s, and then held for 5 s through a failover.
TIMEOUT_S = 60
BATCH = 20_000
STACKED_ZONES, STACKED_DEVICES = 20_000, 300
EXPORTS, SLOW_READERS = 30, 500
HEADER = "device,seq,time,lat,lon\n"


class Abuser:
    """It never waits for `Retry-After`. Its tally counts answers by status, limit and whether they are well formed."""

    def __init__(self, urls: list[str], key: str, end: float) -> None:
        self._urls, self._key, self._end = urls, key, end
        self.tally: Counter[str] = Counter()
        # What was acknowledged, as a path and what must be there once all is judged.
        self.owed: list[tuple[str, Json]] = []

    def rounds(self) -> Iterator[int]:
        return itertools.takewhile(lambda _: time.monotonic() < self._end, itertools.count())

    def ask(self, method: str, path: str, body: str | None = None, pause_s: float = 0) -> bool:
        """`pause_s` is how long it takes over each kilobyte of the answer."""
        try:
            with closing(connect(random.choice(self._urls), TIMEOUT_S)) as connection:
                connection.request(method, path, body and body.encode(), {"Authorization": f"Bearer {self._key}"})
                response = connection.getresponse()
                self.tally[outcome(response)] += 1
                for _ in self.rounds():
                    if not response.read(1024 if pause_s else 1 << 20):
                        break
                    time.sleep(pause_s)
                if response.status < 300:
                    return True
        except (OSError, http.client.HTTPException):
            self.tally[str(NO_ANSWER)] += 1
        time.sleep(0.2)
        return False

    def send(self, rows: Iterator[tuple[str, int]]) -> bool:
        return self.ask("POST", path_of("positions"), HEADER + "".join(
            f"{device},{seq},{1_772_352_000 + 3 * seq},{IN[1]},{IN[0]}\n" for device, seq in rows))

    def side_by_side(self, *works: Callable[[], object]) -> None:
        def repeat(work: Callable[[], object]) -> None:
            for _ in self.rounds():
                work()
        for work in works:
            threading.Thread(target=repeat, args=[work], daemon=True).start()
        time.sleep(max(0, self._end - time.monotonic()))


def outcome(response: http.client.HTTPResponse) -> str:
    if response.status < 400:
        return str(response.status)
    is_problem = response.getheader("Content-Type", "").startswith("application/problem+json")
    if not is_problem or response.status in (429, 503) and not response.getheader("Retry-After"):
        return f"malformed {response.status}"
    return f"{response.status} {json.loads(response.read()).get('limit', '')}".strip()


def new_ids(abuser: Abuser) -> None:
    for number in abuser.rounds():
        if abuser.send((f"id-{number}-{n}", 1) for n in range(BATCH)):
            abuser.owed.append((path_of("devices", f"id-{number}-{random.randrange(BATCH)}"), {"position": {"seq": 1}}))


def gaps(abuser: Abuser) -> None:
    """Counters that skip at random, played far faster than life."""
    for number in abuser.rounds():
        abuser.send((f"skips-{n}", 100 * number + random.randrange(90)) for n in range(BATCH))


def flood(abuser: Abuser) -> None:
    body = HEADER + "".join(f"flood-{n % 999},{1 + n // 999},1772352000,50,10\n" for n in range(10 * BATCH))
    abuser.side_by_side(*[lambda: abuser.ask("POST", path_of("positions"), body)] * 4)


def stacked_zones(abuser: Abuser) -> None:
    """A small request that raises millions of alerts, which it then exports many times at once, and reads slowly."""
    zones = as_ndjson([{"type": "Feature", "id": f"z{n}", "geometry": YARD, "properties": {}}
                       for n in range(STACKED_ZONES)])
    if (any(abuser.ask("POST", path_of("zones"), zones) for _ in abuser.rounds())
            and any(abuser.send((f"d{n}", 1) for n in range(STACKED_DEVICES)) for _ in abuser.rounds())):
        abuser.owed += [(path_of("zones", f"z{n}", "devices", format="json"), {"devices": [{}] * STACKED_DEVICES})
                        for n in random.sample(range(STACKED_ZONES), 3)]
    abuser.side_by_side(*[lambda: abuser.ask("GET", path_of("visits", format="csv"))] * EXPORTS,
                        *[lambda: abuser.ask("GET", path_of("alerts", limit=30_000), pause_s=1)] * SLOW_READERS)


def huge_zones(abuser: Abuser) -> None:
    shape = json.dumps(ring(100_000))
    for number in abuser.rounds():
        abuser.ask("PUT", path_of("zones", "huge"),
                   f'{{"type": "Feature", "properties": {{"round": {number}}}, "geometry": {shape}}}')
        abuser.ask("PUT", path_of("zones", "wordy"),
                   json.dumps({"type": "Feature", "geometry": YARD, "properties": {"note": "x" * 31_000_000}}))


ABUSES = [new_ids, gaps, flood, stacked_zones, huge_zones]


def commit(abuse: Callable[[Abuser], None], urls: list[str], key: str, end: float) -> Json:
    abuser = Abuser(urls, key, end)
    abuse(abuser)
    return {"tally": dict(abuser.tally), "owed": abuser.owed[-3:] + abuser.owed[:-3][:3]}
