"""The record of a run: one JSON event a line. The checks read nothing else."""

import json
import threading
import time
from collections import defaultdict
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

Json = dict[str, Any]
FORMAT_VERSION = 3


def iso(time_ms: int) -> str:
    return datetime.fromtimestamp(time_ms / 1000, timezone.utc).isoformat(timespec="milliseconds")[:-6] + "Z"


def millis(text: str) -> int:
    return round(datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() * 1000)


class Recorder:
    """Appends events from any thread. Each gets `at`, in seconds of this machine's monotonic clock."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w", encoding="utf-8", buffering=1)
        self._lock = threading.Lock()
        self.add("format", version=FORMAT_VERSION)

    def add(self, kind: str, **fields: Any) -> None:
        with self._lock:
            if not self._file.closed:
                self._file.write(json.dumps({"kind": kind, "at": time.monotonic(), **fields}) + "\n")

    def close(self) -> None:
        with self._lock:
            self._file.close()


class Record:
    """A record's events by kind, in the order in which they ended."""

    def __init__(self, path: Path) -> None:
        self._events: dict[str, list[Json]] = defaultdict(list)
        with path.open(encoding="utf-8") as lines:
            for event in map(json.loads, lines):
                self._events[event["kind"]].append(event)
        if [event["version"] for event in self.of("format")] != [FORMAT_VERSION]:
            raise ValueError(f"{path} is not a record of version {FORMAT_VERSION}")

    def of(self, kind: str) -> list[Json]:
        return self._events[kind]

    def answered(self, kind: str) -> list[Json]:
        """The requests of a kind that got a 200."""
        return [event for event in self.of(kind) if event["status"] == 200]
