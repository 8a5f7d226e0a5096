"""An HTTP client that records every exchange."""

import http.client
import json
import math
import random
import time
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from typing import Any, Callable, Iterator
from urllib.parse import quote, urlencode, urlsplit

from .record import Json, Recorder

NO_ANSWER = 0
TRY_AGAIN = (429, 503)
REFUSALS = (400, 401, 403, 404, 409, 410, 412, 413)
TIMEOUT_S = 7.0
PATIENCE_S = 240.0
# The longest documented wait is 60 s, and waits stand still for up to 18 s after a fault.
CALM_PATIENCE_S = 80.0


class Stuck(Exception):
    """The cluster did not do in time, or refused, what the run needs to go on."""


def path_of(*parts: str, **query: Any) -> str:
    path = "/v1/" + "/".join(quote(part, safe="") for part in parts)
    return path + "?" + urlencode(query, quote_via=quote) if query else path


def until(what: str, holds: Callable[[], object], limit_s: float = PATIENCE_S,
          clock: Callable[[], float] = time.monotonic) -> None:
    deadline = clock() + limit_s
    while not holds():
        if clock() > deadline:
            raise Stuck(f"waited {limit_s:.0f} s until {what}")
        time.sleep(0.25)


class CalmClock:
    """Seconds outside faults. The cluster's own waits stand still in a failure, and so does this."""

    def __init__(self) -> None:
        self._lost_s, self._stopped_at = 0.0, math.inf

    def now(self) -> float:
        return min(time.monotonic(), self._stopped_at) - self._lost_s

    @contextmanager
    def stopped(self) -> Iterator[None]:
        self._stopped_at = time.monotonic()
        yield
        self._lost_s += time.monotonic() - self._stopped_at
        self._stopped_at = math.inf


def connect(url: str, timeout_s: float) -> http.client.HTTPConnection:
    parts = urlsplit(url)
    if parts.scheme == "https":
        return http.client.HTTPSConnection(parts.netloc, timeout=timeout_s)
    return http.client.HTTPConnection(parts.netloc, timeout=timeout_s)


@dataclass(frozen=True)
class Request:
    """`kind` and `note` label the exchange in the record."""

    path: str
    method: str = "GET"
    body: bytes | None = None
    headers: dict[str, str] = field(default_factory=dict)
    kind: str = "request"
    note: Json = field(default_factory=dict)
    timeout_s: float = TIMEOUT_S


@dataclass(frozen=True)
class Answer:
    status: int
    body: Any

    def is_final(self) -> bool:
        """An undocumented status is not, so that the run goes on. The checks report it."""
        return 200 <= self.status < 300 or self.status in REFUSALS

    def ok(self) -> Any:
        if not 200 <= self.status < 300:
            raise Stuck(f"refused with {self.status}: {self.body}")
        return self.body


@dataclass(frozen=True)
class Api:
    urls: list[str]
    key: str
    recorder: Recorder
    calm: CalmClock = field(default_factory=CalmClock)

    def with_key(self, key: str) -> "Api":
        return replace(self, key=key)

    def once(self, url: str, request: Request) -> Answer:
        began = time.monotonic()
        connection = connect(url, request.timeout_s)
        headers: dict[str, str] = {}
        try:
            connection.request(request.method, request.path, request.body,
                               {"Authorization": f"Bearer {self.key}", **request.headers})
            response = connection.getresponse()
            text = response.read().decode()
            headers = {name.lower(): value for name, value in response.getheaders()}
            is_json = headers.get("content-type", "").split(";")[0].endswith(("/json", "+json"))
            answer = Answer(response.status, json.loads(text) if is_json else text)
        except (OSError, http.client.HTTPException) as error:
            answer = Answer(NO_ANSWER, repr(error))
        finally:
            connection.close()
        has_secret = isinstance(answer.body, dict) and "key" in answer.body
        self.recorder.add(request.kind, began=began, node=url, method=request.method, path=request.path,
                          sent=(request.body or b"").decode("latin-1"), status=answer.status, headers=headers,
                          answer={**answer.body, "key": "hidden"} if has_secret else answer.body, **request.note)
        return answer

    def call(self, request: Request) -> Answer:
        """Tries the nodes in turn, from a random one, until one gives a final answer."""
        deadline = time.monotonic() + PATIENCE_S
        turn = random.randrange(len(self.urls))
        while not (answer := self.once(self.urls[turn % len(self.urls)], request)).is_final():
            if time.monotonic() > deadline:
                raise Stuck(f"{request.method} {request.path} failed for {PATIENCE_S:.0f} s: {answer.body}")
            turn += 1
            time.sleep(0.2)
        return answer

    def get(self, *parts: str, **query: Any) -> Any:
        return self.call(Request(path_of(*parts, **query))).ok()

    def post(self, part: str, body: Json) -> Any:
        return self.call(Request(path_of(part), "POST", json.dumps(body).encode())).ok()

    def new_operator(self, name: str, strict: bool) -> "Api":
        return self.with_key(self.post("operators", {"name": name, "strict": strict})["key"])

    def until(self, what: str, holds: Callable[[], object]) -> None:
        until(what, holds, CALM_PATIENCE_S, self.calm.now)

    def await_healthy(self, are_alive: Callable[[], bool] = lambda: True) -> None:
        """Every node is ready, and says that every replica is up and current."""
        def is_healthy(url: str) -> bool:
            status = self.once(url, Request(path_of("cluster")))
            return status.status == 200 and status.body["healthy"] and self.once(url, Request("/readyz")).status == 200
        until("the cluster is healthy", lambda: are_alive() and all(map(is_healthy, self.urls)))

    def await_in_force(self, edit: str) -> None:
        self.until(f"edit {edit} is in force", lambda: self.get("edits", edit)["in_force"])

    def await_settled(self) -> None:
        self.until("every position is judged", lambda: self.get("settled")["settled"])

    def alerts(self, cursor: str = "start") -> list[Json]:
        page: Json = {"cursor": cursor, "caught_up": False}
        alerts: list[Json] = []
        while not page["caught_up"]:
            page = self.get("alerts", cursor=page["cursor"], limit=5000)
            alerts += page["alerts"]
        return alerts

    def pages(self, member: str, *parts: str, limit: int, **filters: Any) -> Iterator[Json]:
        query: Json = {"format": "json", "limit": limit, **filters}
        while True:
            page = self.get(*parts, **query)
            yield from page[member]
            if "next" not in page:
                return
            query["cursor"] = page["next"]
