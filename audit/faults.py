"""What is done to local nodes, their links and their disks."""

import filecmp
import random
import shutil
import signal
import time
from pathlib import Path
from typing import Callable, Iterable

from .nodes import MOST_NODES, Nodes
from .record import Recorder
from .slowness import time_a_wait

LONGER_THAN_A_WAIT_S = 65
FAILOVER_S, ABSENCE_S = 10, 25
SLOW_SYNC_S = 0.3


class Faults:
    """Each fault starts from a healthy cluster and harms one disk at most, so every promise must hold."""

    OF_LINKS = ["cut", "long_cut", "cut_link", "cut_calls", "cut_all"]
    OF_DISKS = ["stall", "long_stall", "slow_disks", "stall_and_cut"]
    NAMES = ["kill", "pause", "wipe", "old_copy", "amnesia", "power", "rewind", "grow", "stop", "pause_two",
             "old_amnesia", "flap", "blackout", "pause_all", "long_kill", "long_pause", *OF_LINKS, *OF_DISKS]

    def __init__(self, nodes: Nodes, seed: int, recorder: Recorder) -> None:
        self._nodes, self._recorder = nodes, recorder
        self._random = random.Random(seed)

    def run(self, names: list[str], end: float) -> None:
        """Does each fault once in a seeded order, and again until the time is up."""
        while names:
            for name in self._random.sample(names, len(names)):
                if time.monotonic() > end:
                    return
                order = self._random.sample(range(len(self._nodes.urls)), len(self._nodes.urls))
                self._recorder.add("fault", name=name, nodes=order)
                fault: Callable[..., None] = getattr(self, name)
                with self._nodes.admin.calm.stopped():
                    fault(*order)
                    self._nodes.await_healthy()
                self._recorder.add("healed")
                self._wait(0, 2)

    def kill(self, node: int, *_: int) -> None:
        self._nodes.end(node)
        self._wait(0, 6)
        self._nodes.start(node)

    def long_kill(self, node: int, *_: int) -> None:
        self._nodes.end(node)
        self._do_without()
        self._nodes.start(node)

    def long_pause(self, node: int, *_: int) -> None:
        self._nodes.send(node, signal.SIGSTOP)
        self._do_without()
        self._nodes.send(node, signal.SIGCONT)

    def cut(self, node: int, *others: int) -> None:
        self._isolate(node, others)
        self._mend(3, 10)

    def long_cut(self, node: int, *others: int) -> None:
        self._isolate(node, others)
        self._do_without()
        self._mend(0, 0)

    def cut_link(self, node: int, other: int, *_: int) -> None:
        self._isolate(node, [other])
        self._mend(5, 12)

    def cut_calls(self, node: int, *others: int) -> None:
        """Others reach the node, and it reaches nobody."""
        for other in others:
            self._nodes.links.cut(node, other)
        self._mend(5, 12)

    def cut_all(self, *order: int) -> None:
        for node in order:
            self._isolate(node, [other for other in order if other != node])
        self._mend(5, 12)

    def stall(self, node: int, *_: int) -> None:
        self._nodes.stall(node, self._random.choice([0.7, 3, 3600]))
        self._wait(3, 10)
        self._nodes.stall(node, 0)

    def long_stall(self, node: int, *_: int) -> None:
        self._nodes.stall(node, 3600)
        self._do_without()
        self._nodes.stall(node, 0)

    def slow_disks(self, *order: int) -> None:
        for node in order:
            self._nodes.stall(node, SLOW_SYNC_S)
        time_a_wait(self._nodes.admin)
        for node in order:
            self._nodes.stall(node, 0)

    def stall_and_cut(self, node: int, second: int, *others: int) -> None:
        """A node comes back to entries that replace its own, with a slow disk, as the only help for a quorum."""
        self._isolate(node, [second, *others])
        self._wait(3, 5)
        self._nodes.stall(node, 0.7)
        self._nodes.links.heal()
        self._isolate(others[0], [node, second, *others[1:]])
        self._wait(0.5, 3)
        self._nodes.end(node, second, *others)
        self._nodes.links.heal()
        self._nodes.start(node, *others)
        self._wait(8, 12)
        self._nodes.start(second)

    def stop(self, node: int, *_: int) -> None:
        self._nodes.end(node, which=signal.SIGTERM)
        self._nodes.start(node)

    def flap(self, node: int, *_: int) -> None:
        """Kills a node again and again while it starts."""
        for _round in range(3):
            self._nodes.end(node)
            self._nodes.start(node)
            self._wait(1, 5)

    def pause(self, node: int, *_: int) -> None:
        self._freeze([node], 3)

    def pause_two(self, *order: int) -> None:
        self._freeze(list(order[:2]), 3)

    def pause_all(self, *order: int) -> None:
        self._freeze(list(order), LONGER_THAN_A_WAIT_S)

    def blackout(self, *order: int) -> None:
        """Of three nodes, this stops every shard. Of more, it stops some, and with them every gateway."""
        self._nodes.end(*order[:2])
        time.sleep(LONGER_THAN_A_WAIT_S)
        self._nodes.start(*order[:2])

    def power(self, *order: int) -> None:
        self._nodes.end(*order)
        self._nodes.start(*order)

    def grow(self, *order: int) -> None:
        """Adds a node, and kills another while shards move and split."""
        if len(order) < MOST_NODES:
            self._nodes.add()
            self._wait(3, 9)
        self.kill(*order)

    def wipe(self, node: int, *_: int) -> None:
        self._nodes.end(node)
        self._replace(node, None)
        self._nodes.start(node)

    def old_copy(self, node: int, *_: int) -> None:
        copy = self._copy(node)
        self._nodes.end(node)
        self._replace(node, copy)
        self._nodes.start(node)

    def rewind(self, node: int, *_: int) -> None:
        """Like a disk snapshot: files that have not changed keep their inodes, so only peers can notice."""
        copy, data = self._copy(node), self._nodes.data(node)
        self._nodes.end(node)
        for file in [path for path in data.rglob("*") if path.is_file()]:
            old = copy / file.relative_to(data)
            if old.is_file() and filecmp.cmp(file, old, shallow=False):
                old.unlink()
            else:
                file.unlink()
        shutil.copytree(copy, data, dirs_exist_ok=True)
        shutil.rmtree(copy)
        self._nodes.start(node)

    def amnesia(self, node: int, behind: int, *others: int, copy: Path | None = None) -> None:
        """One node misses some writes and another forgets them. Those two alone must not serve."""
        self._nodes.end(behind)
        self._wait(5, 7)
        self._nodes.end(node, *others)
        self._replace(node, copy)
        self._nodes.start(node, behind)
        self._wait(12, 15)
        self._nodes.start(*others)

    def old_amnesia(self, *order: int) -> None:
        self.amnesia(*order, copy=self._copy(order[0]))

    def _do_without(self) -> None:
        """Marks a time in which the other nodes must serve."""
        time.sleep(FAILOVER_S)
        began = time.monotonic()
        time.sleep(ABSENCE_S - FAILOVER_S)
        self._recorder.add("absence", began=began)

    def _isolate(self, node: int, others: Iterable[int]) -> None:
        for other in others:
            self._nodes.links.cut(node, other)
            self._nodes.links.cut(other, node)

    def _mend(self, least_s: float, most_s: float) -> None:
        self._wait(least_s, most_s)
        self._nodes.links.heal()

    def _freeze(self, nodes: list[int], least_s: float) -> None:
        for node in nodes:
            self._nodes.send(node, signal.SIGSTOP)
        self._wait(least_s, least_s + 7)
        for node in nodes:
            self._nodes.send(node, signal.SIGCONT)

    def _copy(self, node: int) -> Path:
        """Copies a node's folder as of one instant, and lets the copy grow old."""
        copy = self._nodes.data(node).with_suffix(".copy")
        self._nodes.send(node, signal.SIGSTOP)
        time.sleep(0.2)
        shutil.copytree(self._nodes.data(node), copy)
        self._nodes.send(node, signal.SIGCONT)
        self._wait(6, 8)
        return copy

    def _replace(self, node: int, copy: Path | None) -> None:
        shutil.rmtree(self._nodes.data(node))
        if copy:
            copy.rename(self._nodes.data(node))

    def _wait(self, least_s: float, most_s: float) -> None:
        time.sleep(self._random.uniform(least_s, most_s))
