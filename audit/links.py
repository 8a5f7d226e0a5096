"""Links between local nodes that can be cut. Clients connect directly, so they still reach a node that is cut off.

Nodes advertise `localhost`, which each resolves to a loopback address of its own. A process there relays its calls to
one other node. Freezing that process holds the bytes back, as TCP would across a cut.
"""

import multiprocessing
import os
import signal
import socket
import threading
from contextlib import suppress
from multiprocessing.process import BaseProcess
from pathlib import Path


def copy(source: socket.socket, target: socket.socket) -> None:
    with suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 18):
            target.sendall(data)
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def carry(caller: socket.socket, port: int) -> None:
    with caller, suppress(OSError), socket.create_connection(("127.0.0.1", port)) as callee:
        threading.Thread(target=copy, args=[callee, caller], daemon=True).start()
        copy(caller, callee)


def relay(listener: socket.socket) -> None:
    while True:
        threading.Thread(target=carry, args=[listener.accept()[0], listener.getsockname()[1]], daemon=True).start()


def send(process: BaseProcess, which: signal.Signals) -> None:
    assert process.pid
    os.kill(process.pid, which)


class Links:
    def __init__(self, folder: Path, peer_ports: list[int]) -> None:
        self._folder = folder
        self._relays: dict[tuple[int, int], BaseProcess] = {}
        for caller in range(len(peer_ports)):
            address = f"127.0.1.{caller + 1}"
            self._hosts(caller).write_text(f"{address} localhost\n")
            for callee, port in enumerate(peer_ports):
                with socket.create_server((address, port)) as listener:
                    process = multiprocessing.get_context("fork").Process(target=relay, args=[listener], daemon=True)
                    process.start()
                self._relays[caller, callee] = process

    def java_option(self, node: int) -> str:
        return f"-Djdk.net.hosts.file={self._hosts(node)}"

    def cut(self, caller: int, callee: int) -> None:
        send(self._relays[caller, callee], signal.SIGSTOP)

    def heal(self) -> None:
        for process in self._relays.values():
            send(process, signal.SIGCONT)

    def close(self) -> None:
        for process in self._relays.values():
            process.kill()

    def _hosts(self, node: int) -> Path:
        return self._folder / f"node-{node}.hosts"
