"""Node processes on this machine. It signals only processes that it started."""

import os
import random
import secrets
import signal
import socket
import subprocess
from dataclasses import dataclass
from pathlib import Path

from .api import Api, Request, Stuck, path_of, until
from .disks import Disks
from .links import Links
from .record import Recorder

FOUNDERS = 3
MOST_NODES = 5
PORTS_A_NODE = 10
# So few that a fourth node makes a shard split.
SHARDS = 5
PEER_PORT = 2


def free_port(claim: socket.socket) -> int:
    """The first of a block of free ports, below those of the Java tests and of outgoing connections. A port is also
    silent while its node is down, so the UDP socket `claim` is bound to the first, which keeps other audits off."""
    while True:
        first = random.randrange(6_100, 7_100, 100)
        try:
            for port in range(first, first + MOST_NODES * PORTS_A_NODE):
                socket.create_server(("127.0.0.1", port)).close()
            claim.bind(("127.0.0.1", first))
            return first
        except OSError:
            continue


@dataclass(frozen=True)
class Rig:
    """`cpus` has a list for each node, as `taskset` takes it, or is empty."""

    launcher: Path
    port: int
    cpus: list[str]
    cuts: bool
    stalls: bool


class Nodes:
    def __init__(self, rig: Rig, folder: Path, recorder: Recorder) -> None:
        self._rig, self._folder, self._recorder = rig, folder.absolute(), recorder
        self.links = Links(self._folder, [self._port(node) + PEER_PORT for node in range(MOST_NODES) if rig.cuts])
        self._disks = Disks(self._folder)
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
        self.urls.append(f"http://127.0.0.1:{self._port(len(self.urls))}")
        self.start(len(self.urls) - 1)

    def start(self, *nodes: int) -> None:
        for node in nodes:
            java = [os.environ.get("WAYPOST_JAVA_OPTS", ""), self.links.java_option(node) if self._rig.cuts else "",
                    self._disks.java_option(self.data(node)) if self._rig.stalls else ""]
            with (self._folder / f"node-{node}.log").open("ab") as log:
                self._running[node] = subprocess.Popen(
                    self._command(node), env={**os.environ, "WAYPOST_JAVA_OPTS": " ".join(java)},
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)

    def stall(self, node: int, each_sync_s: float) -> None:
        self._recorder.add("stall", node=node, each_sync_s=each_sync_s)
        self._disks.stall(self.data(node), each_sync_s)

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
        self.links.close()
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

    def _command(self, node: int) -> list[str]:
        rig = self._rig
        host = "localhost" if rig.cuts else "127.0.0.1"
        return [*(["taskset", "--cpu-list", rig.cpus[node % len(rig.cpus)]] if rig.cpus else []),
                str(rig.launcher), "node", "--data", str(self.data(node)),
                "--listen", f"127.0.0.1:{self._port(node)}", "--advertise", f"{host}:{self._port(node)}",
                "--secret-file", str(self._folder / "secret"), "--sink-networks", "loopback",
                "--initial-shards", str(SHARDS),
                "--join", ",".join(f"{host}:{self._port(founder)}" for founder in range(FOUNDERS))]

    def _port(self, node: int) -> int:
        return self._rig.port + node * PORTS_A_NODE
