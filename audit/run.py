"""One run: fleets, stories, readers and faults side by side, and then a last reading of everything."""

import json
import multiprocessing
import subprocess
import threading
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Callable

from . import stories  # noqa: F401 (registers the stories)
from .abuse import ABUSES, commit
from .api import Api, Request, Stuck, path_of, until
from .checks import DELAY_MEMORY_S, matches
from .fleet import GATEWAYS, KINDS, TICK_S, Fleet
from .ledger import SENDERS, Ledger
from .readers import Reader, Receiver, probe, watch
from .record import Json
from .senders import Senders, as_csv, as_ndjson, fields_of
from .stage import STORIES, Stage, Story, TooSlow

STORY_GAP_S = 0.2
STORY_ROUND_S = 45
ABUSE_INTO_FAULTS_S = 20


class Run:
    def __init__(self, admin: Api, receiver: Receiver | None, seed: int, devices: int, duration_s: float) -> None:
        self._admin, self._receiver, self._duration_s = admin, receiver, duration_s
        self._recorder = admin.recorder
        self._prefix = f"audit-{seed}-{int(time.time())}"
        self._stop = threading.Event()
        self._work: list[threading.Thread] = []
        self._apis = {kind.name: admin.new_operator(f"{self._prefix}-{kind.name}", kind.strict) for kind in KINDS}
        self._fleets = [Fleet(f"{self._prefix}-{kind.name}", kind, seed, devices, int(duration_s / TICK_S),
                              round(time.time()) * 1000) for kind in KINDS]
        self._readers: list[tuple[Fleet, Reader]] = []
        self._ledger = Ledger(admin.new_operator(f"{self._prefix}-ledger", False), seed)
        self._others = {f"{self._prefix}-ledger": self._ledger.api}
        self._owed: list[tuple[Api, str, Json]] = []
        self._told: dict[Story, list[Stage]] = {}

    def play(self, calm_s: float, abuse_s: float, faults: Callable[[float], None]) -> None:
        """`faults` is called after `calm_s` and `abuse_s`, with the time to stop at."""
        senders = [self._prepare(fleet) for fleet in self._fleets]
        start = time.monotonic()
        self._calm_end = start + calm_s
        self._recorder.add("start", calm_s=calm_s, abuse_s=abuse_s)
        for sender in senders:
            self._spawn(sender.keep_editing)
            for gateway in range(GATEWAYS):
                self._spawn(partial(sender.drive, gateway, start))
        self._spawn(partial(self._tell_stories, start + self._duration_s))
        for number in range(SENDERS):
            self._spawn(partial(self._ledger.send, number, start + self._duration_s))
        self._spawn(Reader(self._ledger.api, f"{self._prefix}-ledger", "poll", self._stop).poll, awaited=False)
        self._spawn(partial(self._ledger.probe, self._stop), awaited=False)
        self._spawn(partial(watch, self._admin, self._stop), awaited=False)
        time.sleep(calm_s)
        if abuse_s:
            self._spawn(partial(self._abuse, time.monotonic() + abuse_s + ABUSE_INTO_FAULTS_S))
            time.sleep(abuse_s)
        faults(start + self._duration_s)
        while self._work:
            self._work.pop().join()

    def finish(self, launcher: Path | None, folder: Path) -> None:
        for fleet in self._fleets:
            api = self._apis[fleet.kind.name]
            api.await_settled()
            log = api.alerts()
            self._recorder.add(
                "final", operator=fleet.operator, strict=fleet.kind.strict, alerts=log,
                positions=list(api.pages("positions", "positions", limit=5000)),
                visits=list(api.pages("visits", "visits", limit=999)),
                present=[each for zone in fleet.zones if self._exists(fleet, zone)
                         for each in api.pages("devices", "zones", zone, "devices", limit=7)])
            if launcher:
                self._recorder.add("replay", operator=fleet.operator, alerts=replay(launcher, fleet, folder))
            ids = {alert["id"] for alert in log}
            followers = [reader.seen for each, reader in self._readers if each is fleet]
            followers += [self._receiver.seen] if self._receiver else []
            self._guard(lambda: api.until("readers and sinks have the log",
                                          lambda: all(ids <= seen for seen in followers)))
            for sink in api.get("sinks")["sinks"]:
                api.call(Request(path_of("sinks", sink["id"]), "DELETE"))
        self._stop.set()
        for _, reader in self._readers:
            reader.go_back()
        self._ledger.read_back()
        for operator, api in self._others.items():
            self._recorder.add("last_look", operator=operator, began=time.monotonic(), alerts=api.alerts())
        for api, path, wanted in self._owed:
            self._recorder.add("owed", path=path, wanted=wanted, got=self._await_judged(api, path, wanted))
        self._tell_again_what_waited_long()
        self._recorder.add("end")

    @staticmethod
    def _await_judged(api: Api, path: str, wanted: Json) -> Json:
        """An abuser's work may have to wait its turn."""
        def read() -> Json:
            body: Json = api.call(Request(path, timeout_s=60)).body
            return body
        with suppress(Stuck):
            until(f"{path} is judged", lambda: matches(read(), wanted))
        return read()

    def _abuse(self, end: float) -> None:
        apis = [self._admin.new_operator(f"{self._prefix}-{abuse.__name__}", False) for abuse in ABUSES]
        with ProcessPoolExecutor(len(ABUSES), multiprocessing.get_context("spawn")) as pool:
            results = [pool.submit(commit, abuse, api.urls, api.key, end) for abuse, api in zip(ABUSES, apis)]
            for abuse, api, result in zip(ABUSES, apis, results):
                self._recorder.add("abuse", name=abuse.__name__, tally=result.result()["tally"])
                self._owed += [(api, path, wanted) for path, wanted in result.result()["owed"]]

    @staticmethod
    def _exists(fleet: Fleet, zone: str) -> bool:
        return [feature for feature in fleet.features if feature["id"] == zone][-1]["geometry"] is not None

    def _prepare(self, fleet: Fleet) -> Senders:
        api = self._apis[fleet.kind.name]
        senders = Senders(api, fleet)
        senders.edit(time.time() * 1000)
        if self._receiver:
            batch = {} if fleet.kind.name == "noisy" else {"batch": 50}
            sink = api.post("sinks", {"url": f"{self._receiver.url}/{fleet.operator}", "from": "start", **batch})
            self._recorder.add("sink", operator=fleet.operator, secret=sink["secret"])
        for name, follow in [("poll-1", Reader.poll), ("poll-2", Reader.poll), ("stream", Reader.stream)]:
            reader = Reader(api, fleet.operator, name, self._stop)
            self._readers.append((fleet, reader))
            self._spawn(partial(follow, reader), awaited=False)
        for url in api.urls if fleet.kind.strict else []:
            self._spawn(partial(probe, api, url, fleet, self._stop), awaited=False)
        return senders

    def _tell_stories(self, end: float) -> None:
        """Starts every story that there is time for, round after round, so that each meets several faults."""
        for number in range(max(1, int(self._duration_s // STORY_ROUND_S))):
            if number:
                time.sleep(max(0, STORY_ROUND_S - STORY_GAP_S * len(STORIES)))
            for story in sorted(STORIES, key=lambda each: -each.takes_s):
                if time.monotonic() + story.takes_s < end:
                    self._spawn(partial(self._tell, story, f"{self._prefix}-{story.name}-{number}"))
                    time.sleep(STORY_GAP_S)

    def _tell_again_what_waited_long(self) -> None:
        """At rest, and once the cluster has forgotten its delays, nothing excuses a longer wait."""
        for story in [story for story, stages in self._told.items() if all(stage.waited_long for stage in stages)]:
            time.sleep(DELAY_MEMORY_S)
            self._tell(story, f"{self._prefix}-{story.name}-at-rest")

    def _tell(self, story: Story, operator: str) -> None:
        try:
            stage = Stage(self._admin, operator, story, self._calm_end)
            self._others[operator] = stage.api
            self._told.setdefault(story, []).append(stage)
            story.tell(stage)
            self._recorder.add("story", name=story.name, operator=operator, alerts=stage.api.alerts())
        except TooSlow:
            self._recorder.add("story_void", name=story.name, operator=operator)

    def _spawn(self, work: Callable[[], None], awaited: bool = True) -> None:
        thread = threading.Thread(target=self._guard, args=[work], daemon=True)
        thread.start()
        if awaited:
            self._work.append(thread)

    def _guard(self, work: Callable[[], None]) -> None:
        try:
            work()
        except Exception as error:
            calls = [f"{frame.name}:{frame.lineno}" for frame in traceback.extract_tb(error.__traceback__)]
            self._recorder.add("stuck", cause=f"{' > '.join(calls[1:])}: {error!r}")


def replay(launcher: Path, fleet: Fleet, folder: Path) -> list[Json]:
    """What `waypost replay` makes of the first copy of each position, in device order."""
    first = {row[:3]: row for batches in fleet.batches for batch in batches[::-1] for row in batch[::-1]}
    zones, positions = folder / f"{fleet.kind.name}.ndjson", folder / f"{fleet.kind.name}.csv"
    zones.write_text(as_ndjson(fleet.features), encoding="utf-8")
    positions.write_text(as_csv([fields_of(row) for row in sorted(first.values(), key=lambda row: row.time_ms)]),
                         encoding="utf-8")
    command = [str(launcher), "replay", "--zones", str(zones), "--positions", str(positions),
               "--operator", fleet.operator] + (["--strict"] if fleet.kind.strict else [])
    return [json.loads(line) for line in subprocess.run(command, check=True, capture_output=True).stdout.splitlines()]
