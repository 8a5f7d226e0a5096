"""An HTTP client that records every exchange."""

import http.client
import json
import random
import threading
import time
from dataclasses import dataclass, field, replace
from typing import Any, Callable, Iterator
from urllib.parse import quote, urlencode, urlsplit

from .record import Json, Recorder

NO_ANSWER = 0
TRY_AGAIN = (429, 503)
REFUSALS = (400, 401, 403, 404, 409, 410, 412, 413)
TIMEOUT_S = 7.0
PATIENCE_S = 240.0


class Stuck(Exception):
    """The cluster did not do in time, or refused, what the run needs to go on."""


def path_of(*parts: str, **query: Any) -> str:
    path = "/v1/" + "/".join(quote(part, safe="") for part in parts)
    return path + "?" + urlencode(query, quote_via=quote) if query else path


def until(what: str, holds: Callable[[], object], excused: Callable[[], bool] = lambda: False) -> None:
    """The cluster's own waits stand still in a failure, so one try counts for `TIMEOUT_S` at most, or 0 if excused."""
    waited_s, began = 0.0, time.monotonic()
    while not holds():
        waited_s, began = waited_s + min(time.monotonic() - began, 0 if excused() else TIMEOUT_S), time.monotonic()
        if waited_s > PATIENCE_S:
            raise Stuck(f"waited {PATIENCE_S:.0f} s until {what}")
        time.sleep(0.25)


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
    fault_under_way: threading.Event = field(default_factory=threading.Event)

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

    def await_in_force(self, edit: str) -> None:
        until(f"edit {edit} is in force", lambda: self.get("edits", edit)["in_force"])

    def await_settled(self) -> None:
        until("every position is judged", lambda: self.get("settled")["settled"], self.fault_under_way.is_set)

    def alerts(self) -> list[Json]:
        page: Json = {"cursor": "start", "caught_up": False}
        alerts: list[Json] = []
        while not page["caught_up"]:
            page = self.get("alerts", cursor=page["cursor"], limit=5000)
            alerts += page["alerts"]
        return alerts

    def pages(self, member: str, *parts: str, limit: int) -> Iterator[Json]:
        query: Json = {"format": "json", "limit": limit}
        while True:
            page = self.get(*parts, **query)
            yield from page[member]
            if "next" not in page:
                return
            query["cursor"] = page["next"]
