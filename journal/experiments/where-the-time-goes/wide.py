#!/usr/bin/env python3
"""Runs the main number's own benchmark, and prints what each kind of thread cost in seconds 62 to 148.

    wide.py LAUNCHER SEED [NODES' JAVA OPTIONS]

The columns are ns a position on all nodes, the kernel's part of that, and wake-ups a second.
With PROFILER=libasyncProfiler.so and OUT=FOLDER, it also records each node's CPU and garbage in those seconds.
"""
import collections
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

launcher, seed, *options = sys.argv[1:]
profiler = os.environ.get("PROFILER")
if profiler:
    options += ["-XX:+UnlockDiagnosticVMOptions", "-XX:+DebugNonSafepoints", "-XX:+EnableDynamicAgentLoading"]
SECONDS, RATE = 86, 804_000
KINDS = [(name, re.compile(pattern)) for name, pattern in (
    ("apply", r"shard-\d+-a"), ("helper", "shard-helper"), ("clients", "vert"), ("store", r"shard-\d+-(st|ch|in|sa)|segm"),
    ("owner", r"shard-\d+-o"), ("ratis", "^[0-9a-f]{8}"), ("peers", "peers"), ("virtual", "ForkJoin"), ("scan", "scan"),
    ("collector", "GC Thr|G1 |VM Thr"), ("c1", "C1 Comp"), ("c2", "C2 Comp"), ("other", ""))]
report: list[str] = []


def threads(parent: int) -> dict[Path, tuple[str, int, int, int]]:
    found = {}
    for node in subprocess.check_output(["pgrep", "-P", str(parent)], text=True).split():
        for task in Path(f"/proc/{node}/task").iterdir():
            try:
                ran, _, turns = map(int, (task / "schedstat").read_text().split())
                kernel = int((task / "stat").read_text().rpartition(")")[2].split()[12]) * 10**7
                found[task] = ((task / "comm").read_text(), ran, kernel, turns)
            except OSError:
                pass
    return found


def profile(parent: int, order: str) -> None:
    for node in subprocess.check_output(["pgrep", "-P", str(parent)], text=True).split() if profiler else ():
        out = Path(os.environ["OUT"]).absolute()
        (out / f"memory-{node}.txt").write_text(Path(f"/proc/{node}/smaps_rollup").read_text())
        subprocess.run([f"{home}/bin/jcmd", "-J-Xmx64m", node, "JVMTI.agent_load", str(Path(profiler).absolute()),
                        f'"{order},file={out}/{node}.jfr"'], stdout=subprocess.DEVNULL)


def measure(parent: int) -> None:
    time.sleep(50)
    profile(parent, "start,event=cpu,interval=2ms,alloc=512k,jfr")
    time.sleep(0 if profiler else 2)
    before = threads(parent)
    time.sleep(SECONDS)
    sums: dict[str, list[int]] = collections.defaultdict(lambda: [0, 0, 0])
    for task, (name, *now) in threads(parent).items():
        was = before.get(task, ("", 0, 0, 0))[1:]
        for kind in (next(kind for kind, pattern in KINDS if pattern.match(name)), "all"):
            sums[kind] = [total + a - b for total, a, b in zip(sums[kind], now, was)]
    profile(parent, "stop")
    report.extend(f"{kind} {ran / SECONDS / RATE:.0f} {kernel / SECONDS / RATE:.0f} {turns / SECONDS:.0f}"
                  for kind, (ran, kernel, turns) in sorted(sums.items()))


folder = tempfile.mkdtemp(prefix="wide-", dir=".")
home = subprocess.check_output([launcher, "--java-home"], text=True).strip()
defaults = " ".join(re.findall(r'WAYPOST_NODE_JAVA_OPTS\+?="([^"]*)"', Path(launcher).read_text()))
with subprocess.Popen(
        [f"{home}/bin/java", "--sun-misc-unsafe-memory-access=allow", "-XX:+UseTransparentHugePages", "-jar",
         str(Path(launcher).parent / "cli/target/waypost.jar"), "bench", "day", "--scale", "1", "--seed", seed,
         "--warm-up", "60s", "--duration", "90s", "--dir", f"{folder}/run"],
        env={**os.environ, "WAYPOST_NODE_JAVA_OPTS": " ".join([defaults, *options])},
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
    line = ""
    for line in bench.stdout or ():
        if re.match(r" *0- *10 s:", line):
            threading.Thread(target=measure, args=(bench.pid,), daemon=True).start()
shutil.rmtree(folder)
print(*options, "; ".join(report), line, sep="\n")
