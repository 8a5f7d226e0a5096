"""Decides when a job may start, and on which cores."""

import fcntl
import os
import tempfile
import time
from collections import deque
from dataclasses import dataclass
from pathlib import Path

# A cluster that starts needs about six cores for a few seconds, whatever its job needs on average.
FEWEST_SHARED = 8
# A JVM starts threads for each core that it sees.
MOST_SHARED = 16
HOST_MEMORY_S = 30
# For downloads, and for jobs of low priority on a busy machine.
SPARE_S = 900


@dataclass(frozen=True)
class Needs:
    """`load` is how many of the shared cores a job keeps busy on average. No other job runs on its `own` cores.
    A job with no load runs wholly on those. One that comes `last` also finds the disk and the host quiet."""

    seconds: int
    load: float = 0
    own: int = 0
    last: bool = False


@dataclass(frozen=True)
class Place:
    own: list[int]
    shared: list[int]
    load: float


def turn(needs: Needs) -> tuple[bool, bool, int]:
    """The longest go first, but those with cores of their own before all, since a shared core is seldom left."""
    return needs.last, not needs.own, -needs.seconds


def time_limit_s(needs: Needs, place: Place) -> int:
    """After this long a job has hung. One that got fewer cores than it keeps busy has more time."""
    slowness = max(1, 2 * (needs.load + needs.own) / len(place.own + place.shared) - 1)
    return round((3 * needs.seconds + SPARE_S) * slowness)


class Cores:
    def __init__(self, cores: list[int]) -> None:
        self._all = cores
        self._taken: list[Place] = []

    def take(self, needs: Needs, worth: float = 1) -> Place | None:
        """None if the job must wait. `worth` is how much of a core each one is. A job that is too large for the
        machine runs alone."""
        owned = {core for place in self._taken for core in place.own}
        free = sorted((core for core in reversed(self._all) if core not in owned), key=self._load_of)
        own, rest = free[:needs.own], free[needs.own:]
        fits = (len(own) == needs.own and not any(map(self._load_of, own))
                and sum(place.load for place in self._taken) + needs.load <= worth * len(rest)
                and (not needs.load or len(rest) >= min(FEWEST_SHARED, len(self._all) - needs.own))
                and (len(self._all) > 2 or not self._taken))
        if self._taken and not fits:
            return None
        # Jobs that own cores use the lowest of the others, which leaves the highest empty for the next such job.
        width = 0 if not needs.load else FEWEST_SHARED if needs.own else MOST_SHARED
        shared = (sorted(rest) if needs.own else rest)[:width]
        self._taken.append(Place(sorted(own), sorted(shared), needs.load))
        return self._taken[-1]

    def give_back(self, place: Place) -> None:
        self._taken.remove(place)

    def _load_of(self, core: int) -> float:
        return sum(place.load / len(place.shared) for place in self._taken if core in place.shared)


class Host:
    """A virtual machine's host may give its cores to others for much of the time."""

    def __init__(self) -> None:
        self._readings: deque[tuple[float, int, int]] = deque()

    def worth(self) -> float:
        """The share of the time wanted that this machine has lately been given, but never under a half."""
        user, nice, system, _, _, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
        used = user + nice + system + irq + softirq
        self._readings.append((time.monotonic(), used, stolen))
        while len(self._readings) > 2 and self._readings[1][0] < time.monotonic() - HOST_MEMORY_S:
            self._readings.popleft()
        _, used_before, stolen_before = self._readings[0]
        return max(0.5, 1 - (stolen - stolen_before) / max(1, used - used_before + stolen - stolen_before))


def claim(count: int) -> list[int]:
    """Some of this process's cores, if possible those that no other run has claimed. Claims end with the process."""
    allowed = sorted(os.sched_getaffinity(0))
    claimed: list[int] = []
    for core in allowed:
        lock = os.open(Path(tempfile.gettempdir(), f"waypost-ci-core-{core}"), os.O_RDONLY | os.O_CREAT, 0o644)
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            continue
        claimed.append(core)
        if len(claimed) == count:
            break
    return sorted([*claimed, *(core for core in allowed if core not in claimed)][:count])
