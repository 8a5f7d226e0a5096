"""Runs a command as the parent of all its orphans. So their CPU time counts as the command's, and none outlives it.

    reaper.py SECONDS COMMAND...

A command that takes longer fails, after the threads of each of its JVMs have been printed.
"""

import ctypes
import os
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
DUMP_S = 60


def children(parent: int) -> list[int]:
    found = []
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            if int(stat.read_bytes().rpartition(b")")[2].split()[1]) == parent:
                found.append(int(stat.parent.name))
    return found


def descendants(parent: int) -> list[int]:
    return [each for child in children(parent) for each in (child, *descendants(child))]


def describe(process: int) -> str:
    """Its command, and if it is a JVM its threads, virtual ones too."""
    try:
        program = Path(f"/proc/{process}/exe").readlink()
        command = Path(f"/proc/{process}/cmdline").read_text(errors="replace").replace("\0", " ")
    except OSError:
        return ""
    heading = f"Process {process}: {command[:2000]}\n"
    if program.name != "java":
        return heading
    with tempfile.TemporaryDirectory() as folder:
        dump = Path(folder, "threads")
        try:
            subprocess.run([program.with_name("jcmd"), str(process), "Thread.dump_to_file", dump],
                           timeout=DUMP_S, capture_output=True, check=True)
            return heading + dump.read_text(errors="replace")
        except (OSError, subprocess.SubprocessError) as error:
            return f"{heading}It gave no threads: {error}\n"


def give_up(seconds: int) -> None:
    processes = descendants(os.getpid())
    with ThreadPoolExecutor(8) as pool:
        print(*pool.map(describe, processes), sep="", flush=True)
    sys.exit(f"TIMED OUT after {seconds} s. Its processes and their threads are above.")


def main(seconds: int, command: list[str]) -> int:
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    endings = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
    for ending in endings:
        signal.signal(ending, lambda *_: sys.exit(1))
    signal.signal(signal.SIGALRM, lambda *_: give_up(seconds))
    signal.alarm(seconds)
    first = os.posix_spawnp(command[0], command, os.environ, setsigdef=[signal.SIGPIPE, signal.SIGXFSZ])
    try:
        while (ended := os.wait())[0] != first:
            pass
        return int(ended[1] != 0)
    finally:
        signal.pthread_sigmask(signal.SIG_BLOCK, (*endings, signal.SIGALRM))
        while left := children(os.getpid()):
            for child in left:
                os.kill(child, signal.SIGKILL)
            for child in left:
                os.waitpid(child, 0)


sys.exit(main(int(sys.argv[1]), sys.argv[2:]))
