#!/usr/bin/env python3
"""Runs `bench` against nodes of four cores and 6.5 GB each on this machine, breaks them on a schedule, and reports in 2,000 characters.

    one-machine.py LAUNCHER WORKLOAD SEED WARM_UP_S DURATION_S [SECOND:WHAT]...

WHAT is `kill` (a node is away for 15 s), `power` (all are killed and started) or `grow` (a fourth joins).
The storm of `all` begins 10 s after the warm-up. Scale 1 needs 24 cores and 100 GiB.
"""
import argparse
import collections
import csv
import json
import os
import re
import secrets
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from datetime import datetime
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("launcher", type=os.path.abspath)
parser.add_argument("workload")
parser.add_argument("seed")
parser.add_argument("warm_up", type=int)
parser.add_argument("duration", type=int)
parser.add_argument("steps", nargs="*")
parser.add_argument("--scale", default="1")
parser.add_argument("--shards")
parser.add_argument("--port", type=int, default=21000)
parser.add_argument("--heap", default="-Xms3g -Xmx6500m")
parser.add_argument("--limit", type=int, default=600, help="seconds after which the run is ended, and has failed")
args = parser.parse_args()

GROUPS = {"judge": r"shard-\d+-a|shard-helper", "net": "vert", "store": r"shard-\d+-(st|ch|in|sa)", "raft": r"shard-\d+-o|^[0-9a-f]{8}|peers",
          "gc": "GC Thr|G1 |VM Thr", "jit": "C[12] Comp", "rest": ""}
steps = [(int(second), what) for second, what in (step.split(":") for step in args.steps)]
addresses = [f"127.0.0.1:{args.port + 10 * i}" for i in range(4 if any(what == "grow" for _, what in steps) else 3)]
cores = sorted(os.sched_getaffinity(0))
node_cores = [cores[4 * i:4 * i + 4] or cores for i in range(len(addresses))]
other_cores = cores[4 * len(addresses):] or cores
work = Path(tempfile.mkdtemp(prefix="trial-"))
secret, began, over = secrets.token_hex(32), time.monotonic(), threading.Event()
nodes: dict[int, subprocess.Popen[bytes]] = {}
marks: dict[str, float] = {}
said: list[str] = []
ticks: list[tuple[float, int, collections.Counter[str]]] = []
metrics: list[tuple[float, int, int, dict[str, float]]] = []


def pinned(some: list[int], *command: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, some)), args.launcher, *map(str, command)]


def start(i: int) -> None:
    command = pinned(node_cores[i], "node", "--data", work / f"node-{i}", "--listen", addresses[i], "--join", ",".join(addresses[:3]))
    command += ["--initial-shards", args.shards] if args.shards else []
    env = {**os.environ, "WAYPOST_SECRET": secret, "WAYPOST_JAVA_OPTS": f"{args.heap} -Xlog:gc:file={work}/gc-{i}-%p.txt"}
    with (work / f"node-{i}.log").open("a") as log:
        nodes[i] = subprocess.Popen(command, env=env, stdout=log, stderr=log)


def key() -> str:
    return (work / "node-0/admin.key").read_text().strip()


def get(i: int, path: str) -> str:
    request = urllib.request.Request(f"http://{addresses[i]}{path}", headers={"Authorization": f"Bearer {key()}"} if "v1" in path else {})
    return str(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=2).read().decode())


def await_health() -> None:
    for _ in range(240):
        try:
            if json.loads(get(0, "/v1/cluster"))["healthy"]:
                return
        except OSError:
            pass
        time.sleep(0.5)
    said.append("the cluster did not start")


def watch_cores() -> None:
    last: collections.Counter[str] = collections.Counter()
    while not over.wait(1):
        machine = {row[0]: list(map(int, row[1:9])) for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0][:3] == "cpu"}
        for i, node in list(nodes.items()):
            totals = [(f"cpu{core}-{i}-{n}", name, count) for core in node_cores[i] for n, (name, count) in enumerate(
                zip(("user", "user", "kernel", "idle", "disk", "kernel", "kernel", "stolen"), machine[f"cpu{core}"]))]
            try:
                for task in list(Path(f"/proc/{node.pid}/task").iterdir()):
                    name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
                    totals.append((task.name, next(group for group in GROUPS if re.search(GROUPS[group], name)), sum(map(int, rest.split()[11:13]))))
            except OSError:
                pass  # A thread ended. The others' time is counted at the next look.
            used: collections.Counter[str] = collections.Counter()
            for source, name, count in totals:
                used[name] += count - last[source]
                last[source] = count
            ticks.append((time.monotonic(), i, used))


def watch_metrics(i: int) -> None:
    while not over.wait(2):
        try:
            pid, lines = nodes[i].pid, get(i, "/metrics").splitlines()
        except Exception:  # The node is away, or was killed as it answered.
            continue
        pairs = (line[8:].rsplit(" ", 1) for line in lines if re.match(r"waypost_(\w*refus|shard_owned|memory_|engine_(held|faults)|shard_diverg)", line))
        metrics.append((time.monotonic(), i, pid, {name: float(value) for name, value in pairs}))


def inflict() -> None:
    for second, what in steps:
        if over.wait(marks["load"] + second - time.monotonic()):
            return
        victims = {"kill": [1], "power": list(nodes), "grow": []}[what]
        for i in victims:
            nodes[i].kill()
        if over.wait({"kill": 15, "power": 1, "grow": 0}[what]):
            return
        for i in victims:
            nodes[i].wait()
        for i in victims or [3]:
            start(i)


def run_bench() -> int:
    command = pinned(other_cores, "bench", args.workload, "--scale", args.scale, "--seed", args.seed, "--disturbed", "--timeline", work / "timeline.csv",
                     "--url", ",".join(f"http://{a}" for a in addresses[:3]), "--warm-up", f"{args.warm_up}s", "--duration", f"{args.duration}s")
    env = {**os.environ, "WAYPOST_KEY": key(), "WAYPOST_JAVA_OPTS": "-Xmx48g"}
    with subprocess.Popen(command, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        limit = threading.Timer(began + args.limit - time.monotonic(), bench.kill)
        limit.start()
        for line in bench.stdout or ():
            said.append(" ".join(line.split()))
            if re.match(r" *0- *10 s:", line):
                marks["load"] = time.monotonic() - 10
                threading.Thread(target=inflict, daemon=True).start()
            if line.startswith("Checking"):
                marks["check"] = time.monotonic()
        limit.cancel()
    return bench.returncode


def figures() -> str:
    line = next((line for line in said if line.startswith("bench ")), "no figures")
    return re.sub(r"(positions_per_\w+|alerts_per_s|cores|sustained|gap_wait_percent|docks_found)=\S+ ", "", line)


def latencies() -> str:
    rows = [row for row in csv.DictReader((work / "timeline.csv").open()) if row["kind"] == "prompt_alert"]
    end = args.warm_up + args.duration

    def worst(column: str, first: int, last: int) -> str:
        return f"{max((float(row[column]) for row in rows if first <= int(row['second']) < last), default=0) / 1000:.1f}"
    edges = [*steps, (end, "")]
    return "\n".join([f"{column[:3]} by 10 s: " + " ".join(worst(column, at, at + 10) for at in range(0, end, 10)) for column in ("max_ms", "p99_ms")]
                     + [" ".join(f"{what}_max_s={worst('max_ms', at - 5, until - 5 * (until < end))}" for (at, what), (until, _) in zip(edges, edges[1:]))])


def events() -> str:
    """When shards moved and split, and when the nodes came back from `power`, counted from that."""
    zero = marks["load"] + time.time() - time.monotonic()
    lines = sorted((datetime.fromisoformat(line[:24]).timestamp() - zero, line) for file in work.glob("*.log")
                   for line in file.read_text().splitlines() if re.match(r"\d{4}-", line))
    parts = [f"{word} " + ",".join(f"{at:.0f}" for at, line in lines if word in line and at > 0) for word in ("Moving", "Splitting", "has split")]
    for power in (second for second, what in steps if what == "power"):
        parts += [f"{word} +" + ",".join(f"{at - power:.1f}" for at, line in lines if word in line and power < at < power + 30)
                  for word in ("is serving", "its save", "Now the owner")]
        rows = list(csv.DictReader((work / "timeline.csv").open()))
        parts += [f"{kind} by 2 s " + " ".join(f"{float(row['max_ms']) / 1000:.0f}" for row in rows if row["kind"] == kind
                                               and int(row["second"]) in range(power - 2, power + 26, 2)) for kind in ("acknowledgement", "prompt_alert")]
    return "; ".join(parts)


def shares() -> str:
    """In the drain if there is one, and else for 30 s from the first fault."""
    drained = re.search(r"storm_drained_ms=(\d+)", figures())
    first = marks["load"] + (args.warm_up + 10 if drained else steps[0][0])
    last = first + (int(drained[1]) / 1000 if drained else 30)
    kinds = ("user", "kernel", "idle", "disk", "stolen")
    lines = ["% " + "/".join(kinds) + ", " + "/".join(GROUPS)]
    for i in sorted(nodes):
        used = sum((each for at, node, each in ticks if node == i and first < at <= last), collections.Counter[str]())
        lines.append(" ".join("/".join(f"{100 * used[name] / max(1, sum(used[kind] for kind in kinds)):.0f}" for name in names) for names in (kinds, GROUPS)))
    return "; ".join(lines)


def counters() -> str:
    counts: collections.Counter[str] = collections.Counter()
    for last in {pid: each for _, _, pid, each in metrics}.values():
        counts.update({re.sub(r'_total|\w+=|["{]|}', " ", name).strip(): round(value) for name, value in last.items() if "_total" in name and value})
    peaks = " ".join(f"{name}={pick(each[name] for *_, each in metrics if name in each) / 1e6:.0f}M"
                     for name, pick in (("engine_held", max), ("memory_live_bytes", max), ("memory_spare_bytes", min)) if any(name in each for *_, each in metrics))
    owned = " ".join("".join(next((f"{each.get('shard_owned', 0):.0f}" for at, node, _, each in metrics if node == i and 0 <= at - marks["load"] - second < 5), "-")
                             for i in sorted(nodes)) for second in range(args.warm_up, args.warm_up + args.duration, 10))
    return f"counts {dict(counts)} {peaks} owned {owned}"


def pauses() -> str:
    text = "".join(file.read_text() for file in work.glob("gc-*.txt"))
    return f"full_gc={text.count('Pause Full')} longest_pause_ms={max(map(float, re.findall(r'Pause.* ([0-9.]+)ms', text))):.0f}"


def offers() -> str:
    return f"offer_p99_ms={max(int(found[1]) for line in said if (found := re.search('p99 offer ([0-9]+)', line)))}"


def complaints() -> str:
    lines = (line[25:] for file in work.glob("*.log") for line in file.read_text().splitlines() if re.search("WARN |ERROR|OutOfMemory", line))
    return "\n".join(f"{count}x {text}" for text, count in collections.Counter(re.sub(r"\d+", "N", line)[:110] for line in lines).most_common(5))


def report(status: int) -> str:
    lines = [f"seed={args.seed} exit={status} ended_nodes={[i for i, node in nodes.items() if node.poll() is not None]} "
             + " ".join(f"{name}_at={at - began:.0f}" for name, at in marks.items())]
    troubles = [lambda: "\n".join(line for line in said if not re.match(r"bench |\d+- ?\d+ s:", line))[-650:]] if status else []
    for part in (figures, pauses, offers, *troubles, latencies, events, shares, counters, complaints):
        try:
            lines.append(part())
        except Exception as failure:  # A run that failed still reports the rest.
            lines.append(f"{part.__name__}: {failure!r}"[:80])
    return "\n".join(lines)[:1980]


status = 1
try:
    for number in range(3):
        start(number)
    os.sched_setaffinity(0, other_cores)
    for watcher in [threading.Thread(target=watch_cores), *(threading.Thread(target=watch_metrics, args=(i,)) for i in range(len(addresses)))]:
        watcher.start()
    await_health()
    status = run_bench()
finally:
    over.set()
    print(report(status), flush=True)
    for process in nodes.values():
        process.kill()
        process.wait()
    shutil.rmtree(work, ignore_errors=True)
sys.exit(status != 0)
