"""Node processes on this machine, and the faults done to them. It signals only processes that it started."""

import filecmp
import random
import secrets
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path
from typing import Callable

from .api import Api, Request, Stuck, path_of, until
from .record import Recorder

FOUNDERS = 3
MOST_NODES = 5
PORTS_A_NODE = 10
# So few that a fourth node makes a shard split.
SHARDS = 5
LONGER_THAN_A_WAIT_S = 65
FAILOVER_S, ABSENCE_S = 10, 25


def free_port() -> int:
    """The first of a block of free ports, below those that the kernel gives to clients."""
    while True:
        first = random.randrange(20_000, 32_000, 100)
        try:
            for port in range(first, first + MOST_NODES * PORTS_A_NODE):
                socket.create_server(("127.0.0.1", port)).close()
            return first
        except OSError:
            continue


class Nodes:
    def __init__(self, launcher: Path, folder: Path, port: int, rest: str, recorder: Recorder) -> None:
        self._launcher, self._folder, self._port, self._recorder = launcher, folder, port, recorder
        self._rest = rest
        self._running: dict[int, subprocess.Popen[bytes]] = {}
        self.urls: list[str] = []
        (folder / "secret").write_text(secrets.token_hex(32))

    def found(self, count: int) -> Api:
        for _ in range(count):
            self.add()
        key_file = self.data(0) / "admin.key"
        until("the admin key is written", lambda: self._are_alive() and key_file.exists())
        self.admin = Api(self.urls, key_file.read_text().strip(), self._recorder)
        self.await_healthy()
        return self.admin

    def data(self, node: int) -> Path:
        return self._folder / f"node-{node}"

    def add(self) -> None:
        self.urls.append(f"http://{self._address(len(self.urls))}")
        self.start(len(self.urls) - 1)

    def start(self, *nodes: int) -> None:
        for node in nodes:
            with (self._folder / f"node-{node}.log").open("ab") as log:
                self._running[node] = subprocess.Popen(
                    [str(self._launcher), "node", "--data", str(self.data(node)), "--listen", self._address(node),
                     "--secret-file", str(self._folder / "secret"), "--sink-networks", "loopback", "--rest", self._rest,
                     "--initial-shards", str(SHARDS), "--join", ",".join(map(self._address, range(FOUNDERS)))],
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)

    def send(self, node: int, which: signal.Signals) -> None:
        self._recorder.add("signal", node=node, signal=which.name)
        self._running[node].send_signal(which)

    def end(self, *nodes: int, which: signal.Signals = signal.SIGKILL) -> None:
        for node in nodes:
            self.send(node, which)
        for node in nodes:
            self._running[node].wait(60)
            del self._running[node]

    def close(self) -> None:
        self.end(*self._running)

    def await_healthy(self) -> None:
        self.admin.await_healthy(self._are_alive)

    def rotate_and_restart(self) -> None:
        """Replaces the admin key while a node is down, kills the others at once, and starts all again."""
        old = self.admin
        self.end(0)
        old.until("two nodes serve", lambda: old.get("cluster")["serving"])
        self.admin = old.with_key(old.once(self.urls[1], Request(path_of("keys", "admin"), "POST", timeout_s=60))
                                  .ok()["key"])
        self.end(*self._running)
        self.start(*range(len(self.urls)))
        self.await_healthy()
        for node, url in enumerate(self.urls):
            got = [old.once(url, Request(path_of("cluster"))).status,
                   (self.data(node) / "admin.key").read_text().strip() == self.admin.key]
            self._recorder.add("claim", operator="admin", what=f"{url} refuses the old key and keeps the new",
                               got=got, wanted=[401, True])

    def _are_alive(self) -> bool:
        for node, process in self._running.items():
            if process.poll() is not None:
                raise Stuck(f"node {node} exited by itself with {process.returncode}: see node-{node}.log")
        return True

    def _address(self, node: int) -> str:
        return f"127.0.0.1:{self._port + node * PORTS_A_NODE}"


class Faults:
    """Each fault starts from a healthy cluster and harms one disk at most, so every promise must hold."""

    NAMES = ["kill", "pause", "wipe", "old_copy", "amnesia", "power", "rewind", "grow", "stop", "pause_two",
             "old_amnesia", "flap", "blackout", "pause_all", "long_kill", "long_pause"]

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
