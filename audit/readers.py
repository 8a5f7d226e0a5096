"""Everything that reads while a run goes on: polls, event streams, probes and a webhook receiver."""

import http.client
import json
import os
import random
import threading
import time
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from .api import TIMEOUT_S, Api, Request, connect, path_of
from .fleet import Fleet
from .record import Json, Recorder

NEVER = ("waypost_shard_divergences_total", "waypost_engine_faults_total")


class Reader:
    """Follows one operator's log with one cursor, which it carries from node to node."""

    def __init__(self, api: Api, operator: str, name: str, stop: threading.Event) -> None:
        self._api, self._stop = api, stop
        self._note = {"operator": operator, "reader": f"{operator} {name}"}
        self._cursor = "start"
        self.seen: set[str] = set()
        self._cursors: list[str] = []

    def go_back(self) -> None:
        """Reads to the end again from two cursors that the run gave out."""
        for cursor in random.sample(self._cursors, min(2, len(self._cursors))):
            self._api.recorder.add("reread", cursor=cursor, alerts=self._api.alerts(cursor), **self._note)

    def poll(self) -> None:
        while not self._stop.wait(0.1):
            path = path_of("alerts", cursor=self._cursor, limit=random.choice([1, 17, 1000, 5000]),
                           wait=random.choice([0, 1]))
            request = Request(path, kind="page", note=self._note, timeout_s=3)
            answer = self._api.once(random.choice(self._api.urls), request)
            if answer.status == 200:
                self._cursor = answer.body["cursor"]
                self._cursors.append(self._cursor)
                self.seen.update(alert["id"] for alert in answer.body["alerts"])

    def stream(self) -> None:
        while not self._stop.wait(0.2):
            url = random.choice(self._api.urls)
            connection = connect(url, TIMEOUT_S)
            try:
                connection.request("GET", path_of("alerts"), headers={
                    "Authorization": f"Bearer {self._api.key}", "Accept": "text/event-stream",
                    "Last-Event-ID": self._cursor})
                self._read_events(url, connection.getresponse())
            except (OSError, http.client.HTTPException) as error:
                self._api.recorder.add("stream_broken", node=url, error=repr(error), **self._note)
            finally:
                connection.close()

    def _read_events(self, url: str, response: http.client.HTTPResponse) -> None:
        """Keeps a page once its cursor has come. The documented repeat of a broken page is thus no repeat here."""
        leave_at = time.monotonic() + random.uniform(2, 20)
        alerts: list[Json] = []
        cursor = None
        while response.status == 200 and (line := response.readline()).endswith(b"\n"):
            name, _, value = line.decode().rstrip("\r\n").partition(":")
            if name == "data" and value.strip():
                alerts.append(json.loads(value))
            elif name == "id":
                cursor = value.strip()
            elif not line.strip() and cursor:
                self._api.recorder.add("page", node=url, status=200, answer={"alerts": alerts, "cursor": cursor},
                                       **self._note)
                self.seen.update(alert["id"] for alert in alerts)
                self._cursor, cursor, alerts = cursor, None, []
                if self._stop.is_set() or time.monotonic() > leave_at:
                    return


def probe(api: Api, url: str, fleet: Fleet, stop: threading.Event) -> None:
    """Keeps asking one node, also while it is frozen or just back, what it could answer from stale state."""
    devices = [device for device, counter in fleet.counters.items() if counter == "from_one"]
    while not stop.wait(0.15):
        device, zone = random.choice(devices), random.choice(fleet.zones)
        kind, subject, path = random.choice([
            ("probe_device", device, path_of("devices", device)),
            ("probe_track", device, path_of("positions", device=device, format="json", limit=50_000)),
            ("probe_visits", device, path_of("visits", device=device, limit=50_000)),
            ("probe_zone", zone, path_of("zones", zone, "revisions"))])
        api.once(url, Request(path, kind=kind, note={"operator": fleet.operator, "subject": subject}, timeout_s=3))


def watch(api: Api, stop: threading.Event) -> None:
    """Records this machine's load, and each node's count of what must never happen."""
    while not stop.wait(1):
        api.recorder.add("machine", load=os.getloadavg()[0])
        for url in list(api.urls):
            try:
                with urllib.request.urlopen(url + "/metrics", timeout=1) as response:
                    values = dict(line.rpartition(" ")[::2] for line in response.read().decode().splitlines())
            except (OSError, http.client.HTTPException):
                continue
            api.recorder.add("metrics", node=url, **{name: float(values[name]) for name in NEVER if name in values})


class Receiver(ThreadingHTTPServer):
    """A webhook receiver that refuses one request in a hundred. The path names the sink."""

    request_queue_size = 512

    def __init__(self, host: str, port: int, recorder: Recorder) -> None:
        super().__init__((host, port), Delivery)
        self.recorder = recorder
        self.url = f"http://{host}:{self.server_port}"
        self.seen: set[str] = set()

    def handle_error(self, request: object, client_address: object) -> None:
        self.recorder.add("delivery_broken")


class Delivery(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Receiver

    def do_POST(self) -> None:
        text = self.rfile.read(int(self.headers["Content-Length"])).decode()
        body = json.loads(text)
        status = 500 if random.random() < 0.01 else 200
        self.server.recorder.add("delivery", sink=self.path[1:], status=status, body=text,
                                 signed=[self.headers[f"webhook-{name}"] for name in ("id", "timestamp", "signature")])
        if status == 200:
            self.server.seen.update(alert["id"] for alert in body.get("alerts", [body]))
        self.send_response(status)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, format: str, *args: object) -> None:
        """The record has every request already."""
