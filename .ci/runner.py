"""Runs jobs side by side, each in a copy of one build, and keeps their logs."""

import os
import queue
import re
import signal
import subprocess
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from cores import Cores, Host, Place, time_limit_s, turn
from jobs import Job

FAILING_TEST = re.compile(r"^\[ERROR\] (?!Tests run).*<<< (FAILURE|ERROR)!")
CAUSE = re.compile(r"Process Exit Code|OutOfMemoryError|Killed|-Dseed=\d+ -Dseeds=1\b")
POLL_S, QUIET_S = 5, 60


@dataclass(frozen=True)
class Outcome:
    job: Job
    place: Place
    passed: bool
    began_s: float
    wall_s: float
    cpu_s: float

    def __str__(self) -> str:
        return (f"{'passed' if self.passed else 'FAILED'} {self.job.name} in {self.wall_s:.0f} s"
                f" and {self.cpu_s:.0f} s of CPU, from {self.began_s:.0f} s on")


def gist(log: Path) -> list[str]:
    """What a failed job said of its failure: each failed test with the start of its message and the lines that name a
    cause, or else Maven's first errors, or else its last lines. Then its last seed."""
    lines = log.read_text(errors="replace").splitlines()
    if lines and lines[-1].startswith("TIMED OUT"):
        return lines[-1:]
    tests = [at for at, line in enumerate(lines) if re.match(r"\[ERROR\] +[A-Za-z0-9]+(Test|IT)[.>$ :]", line)]
    causes = [at for at, line in enumerate(lines) if tests and at > tests[0] and CAUSE.search(line)]
    starts = {at for first in tests for at in range(first, min(first + 8, len(lines)))}
    told = ([lines[at] for at in sorted({*starts, *causes[:12]})]
            or [line for line in lines if re.match(r"\[(ERROR|WARNING)\] .*(\.java|Failed to execute)", line)]
            or lines[-25:])
    seeds = [line for line in lines if re.search(r"-Dwaypost.seed=-?\d+$", line)]
    return [line[:500] for line in told if not line.startswith("[INFO]")][:40] + seeds[-1:]


class Runner:
    def __init__(self, cores: list[int], tree: Path, logs: Path) -> None:
        self._cores, self._tree, self._logs = Cores(cores), tree, logs
        self._host = Host()
        self._began = self._said = time.monotonic()
        self._running: dict[str, subprocess.Popen[bytes]] = {}
        self._ended: queue.SimpleQueue[Outcome] = queue.SimpleQueue()
        self.outcomes: list[Outcome] = []

    def elapsed_s(self) -> float:
        return time.monotonic() - self._began

    def say(self, text: str) -> None:
        self._said = time.monotonic()
        minutes, seconds = divmod(int(self.elapsed_s()), 60)
        print(f"{minutes:2}:{seconds:02} {text}\n", end="", flush=True)

    def explain(self, outcome: Outcome) -> str:
        log = self._logs / f"{outcome.job.name}.log"
        return "\n    ".join([str(outcome), *gist(log), f"Its log is {log}"])

    def run(self, jobs: list[Job]) -> None:
        """Runs each job, even if others fail."""
        waiting = sorted(jobs, key=lambda job: turn(job.needs))
        while waiting or self._running:
            worth = self._host.worth()
            while waiting and (place := self._cores.take(waiting[0].needs, worth)):
                self._start(waiting.pop(0), place)
            try:
                self._note(self._ended.get(timeout=POLL_S))
            except queue.Empty:
                if time.monotonic() - self._said > QUIET_S:
                    self.say(f"{len(waiting)} jobs wait, the host gives {worth:.0%} of each core,"
                             f" and these run: {' '.join(self._running)}")

    def stop(self) -> None:
        """Those that are running count as failed."""
        for process in self._running.values():
            if process.returncode is None:
                os.kill(process.pid, signal.SIGTERM)  # `terminate` might reap it before its follower does.
        while self._running:
            self._note(self._ended.get())

    def _note(self, outcome: Outcome) -> None:
        del self._running[outcome.job.name]
        self._cores.give_back(outcome.place)
        self.outcomes.append(outcome)
        self.say(str(outcome) if outcome.passed else self.explain(outcome))

    def _start(self, job: Job, place: Place) -> None:
        copy = self._tree.with_name(f"job-{job.name}")
        prepare = "" if job.in_place else f"cp -a{'l' if job.linked else ''} . '{copy}'; cd '{copy}'\n"
        process = self._running[job.name] = subprocess.Popen(
            ["taskset", "-c", ",".join(map(str, place.shared or place.own)), "nice", "-n", str(job.nice),
             sys.executable, Path(__file__).with_name("reaper.py"), str(time_limit_s(job.needs, place)),
             "bash", "-euo", "pipefail", "-c", f"{prepare}set -x\n{job.script}"],
            cwd=self._tree, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
            env={**os.environ, "OWN_CORES": ",".join(map(str, place.own)),
                 "CLASS_TIMES": str(self._logs / f"{job.name}.classes")})
        threading.Thread(target=self._follow, args=(job, place, process), daemon=True).start()

    def _follow(self, job: Job, place: Place, process: subprocess.Popen[bytes]) -> None:
        began_s = self.elapsed_s()
        with (self._logs / f"{job.name}.log").open("wb", buffering=0) as log:
            log.write(f"Shared cores {place.shared}, own cores {place.own}\n".encode())
            for line in process.stdout or ():
                log.write(line)
                if FAILING_TEST.match(text := line.decode(errors="replace").rstrip()):
                    self.say(f"{job.name}: {text[:300]}")
        _, process.returncode, usage = os.wait4(process.pid, 0)
        self._ended.put(Outcome(job, place, process.returncode == 0, began_s, self.elapsed_s() - began_s,
                                usage.ru_utime + usage.ru_stime))
