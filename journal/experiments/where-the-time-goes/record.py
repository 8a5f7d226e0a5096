#!/usr/bin/env python3
"""Runs `day` on three nodes of four cores each, and records where their time goes. report.py reads the record.

    record.py LAUNCHER LIBASYNCPROFILER OUT [--scale 1] [--seed N] [--port N] [--node-cores 4] [--heap 6500m]

The figure of the last line of OUT/bench.log includes the profiler, which runs in the last 40 s.
"""
import argparse
import json
import os
import re
import secrets
import shutil
import subprocess
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
for name in ("launcher", "profiler", "out"):
    parser.add_argument(name, type=lambda path: Path(path).absolute())
for name, default in (("scale", "1"), ("seed", "1"), ("port", 14000), ("node-cores", 4), ("heap", "6500m"),
                      ("bench-heap", "48g"), ("workload", "day"), ("event", "cpu"), ("duration", 90)):
    parser.add_argument("--" + name, default=default, type=type(default))
args = parser.parse_args()

WARM_UP_S, PROFILE_S = 60, 40
cores = sorted(os.sched_getaffinity(0))
own = [cores[i * args.node_cores:(i + 1) * args.node_cores] for i in range(3)]
addresses = [f"127.0.0.1:{args.port + 10 * i}" for i in range(3)]
work = Path(tempfile.mkdtemp(prefix="time-"))
args.out.mkdir(parents=True)
events = (args.out / "events").open("w", buffering=1)
nodes: list[subprocess.Popen[bytes]] = []
over = threading.Event()


def note(what: str) -> None:
    events.write(f"{time.time():.2f} {what}\n")


def pinned(some: list[int], *command: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, some)), str(args.launcher), *map(str, command)]


def get(node: int, path: str) -> str:
    key = (work / "0/admin.key").read_text().strip()
    request = urllib.request.Request(f"http://{addresses[node]}{path}", headers={"Authorization": f"Bearer {key}"})
    return str(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=3).read().decode())


def threads(pid: int) -> dict[str, list[object]]:
    """Each thread's name, nanoseconds on a core, nanoseconds in the queue for one, and turns."""
    found: dict[str, list[object]] = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            found[task.name] = [(task / "comm").read_text().strip(), *map(int, (task / "schedstat").read_text().split())]
        except OSError:
            pass
    return found


def sample() -> None:
    with (args.out / "samples").open("w", buffering=1) as file:
        while not over.wait(2):
            ticks = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
            for i, node in enumerate(nodes):
                try:
                    metrics = [line for line in get(i, "/metrics").splitlines() if line[:1] != "#" and "operator=" not in line]
                except OSError:
                    metrics = []
                rows = [list(map(int, row[1:9])) for row in ticks if row[0] in {f"cpu{core}" for core in own[i]}]
                file.write(json.dumps({"time": time.time(), "node": i, "ticks": [sum(each) for each in zip(*rows)],
                                       "threads": threads(node.pid), "metrics": metrics}) + "\n")


def profile(began: float) -> None:
    home = subprocess.check_output([args.launcher, "--java-home"], text=True).strip()
    start = "start,event=cpu,interval=2ms,threads" if args.event == "cpu" else "start,event=alloc,alloc=256k,threads"
    end = began + WARM_UP_S + args.duration - 1
    for at, order in ((end - PROFILE_S, start), (end, f"stop,collapsed,total,threads,file={args.out}/stacks-NODE.txt")):
        if over.wait(at - time.time()):
            return
        note("profiler " + order.partition(",")[0])
        for each in [subprocess.Popen([f"{home}/bin/jcmd", "-J-Xmx64m", str(node.pid), "JVMTI.agent_load", args.profiler,
                                       '"' + order.replace("NODE", str(i)) + '"'], stdout=subprocess.DEVNULL)
                     for i, node in enumerate(nodes)]:
            each.wait()


def is_healthy() -> bool:
    try:
        return bool(json.loads(get(0, "/v1/cluster"))["healthy"])
    except OSError:
        return False


try:
    secret = secrets.token_hex(32)
    note("start")
    for i, address in enumerate(addresses):
        options = (f"-Xmx{args.heap} -Xms{args.heap} -XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints"
                   f" -XX:+EnableDynamicAgentLoading -Xlog:gc:file={args.out}/gc-{i}.log:timemillis"
                   f" {os.environ.get('NODE_OPTIONS', '')}")
        nodes.append(subprocess.Popen(
            pinned(own[i], "node", "--data", work / str(i), "--listen", address, "--join", ",".join(addresses)),
            env={**os.environ, "WAYPOST_SECRET": secret, "WAYPOST_JAVA_OPTS": options},
            stdout=(args.out / f"node-{i}.log").open("w"), stderr=subprocess.STDOUT))
    while not is_healthy():
        time.sleep(0.2)
    note("healthy")
    threading.Thread(target=sample, daemon=True).start()
    command = pinned(cores[3 * args.node_cores:], "bench", args.workload, "--scale", args.scale, "--seed", args.seed,
                     "--url", ",".join(f"http://{each}" for each in addresses), "--timeline", args.out / "timeline.csv",
                     "--warm-up", f"{WARM_UP_S}s", "--duration", f"{args.duration}s")
    env = {**os.environ, "WAYPOST_KEY": (work / "0/admin.key").read_text().strip(), "WAYPOST_JAVA_OPTS": f"-Xmx{args.bench_heap}"}
    with (subprocess.Popen(command, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench,
          (args.out / "bench.log").open("w", buffering=1) as log):
        for line in bench.stdout or ():
            log.write(line)
            if re.match(r" *0- *10 s:", line):
                note("ten seconds of load")
                threading.Thread(target=profile, args=(time.time() - 10,), daemon=True).start()
finally:
    over.set()
    for node in nodes:
        node.kill()
        node.wait()
    shutil.rmtree(work, ignore_errors=True)
