#!/usr/bin/env python3
"""Runs a node or a generator, and records where its machine's time goes. report.py reads the record.

    watch.py OUT LAUNCHER ARGUMENT...

OUT gets the log, the process id and a sample every 5 s. A node's own metrics are sampled too.
"""
import collections
import http.client
import json
import os
import re
import shutil
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

out, command = Path(sys.argv[1]), sys.argv[2:]
out.mkdir(parents=True, exist_ok=True)
options = dict(zip(command, command[1:]))
GROUPS = [(name, re.compile(pattern)) for name, pattern in (
    ("judging", r"shard-\d+-a|slice|crew|gateway"), ("sockets", "vert|HTTP-|webhook"), ("store", r"shard-\d+-(st|ch|in|sa)"),
    ("owner", r"shard-\d+-o"), ("raft", "^[0-9a-f]{8}|peers"), ("virtual", "ForkJoin"), ("collector", "GC Thr|G1 |VM Thr"),
    ("compiler", "C[12] Comp"), ("other", ""))]


def metrics() -> dict[str, float]:
    """Sinks' and operators' series are summed, but for the lag, of which the greatest is kept."""
    try:
        key = Path(options["--data"], "admin.key").read_text().strip()
        request = urllib.request.Request(f"http://{options['--listen']}/metrics", headers={"Authorization": f"Bearer {key}"})
        lines = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=4).read().decode().splitlines()
    except (OSError, KeyError, http.client.HTTPException):
        return {}
    found: dict[str, float] = collections.defaultdict(float)
    for name, _, value in (line.rpartition(" ") for line in lines if line.startswith("waypost_") and "_bucket" not in line):
        name = name[8:].partition("{")[0] if "operator=" in name or "sink=" in name else name[8:]
        found[name] = max(found[name], float(value)) if "lag" in name else found[name] + float(value)
    return {name: value for name, value in found.items() if value}


def sample() -> None:
    last: dict[str, tuple[int, int]] = {}
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    with (out / "samples").open("a", buffering=1) as file:
        while True:
            time.sleep(5 - time.time() % 5)
            now = time.time()
            used: collections.Counter[str] = collections.Counter()
            for task in Path(f"/proc/{process.pid}/task").glob("*"):
                try:
                    name = (task / "comm").read_text()
                    ran, queued, _ = map(int, (task / "schedstat").read_text().split())
                except (OSError, ValueError):
                    continue
                before = last.get(task.name, (0, 0))
                used[next(group for group, pattern in GROUPS if pattern.search(name))] += ran - before[0]
                used["queued"] += queued - before[1]
                last[task.name] = ran, queued
            rows = [list(map(int, row[1:9])) for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in own]
            file.write(json.dumps({
                "time": round(now), "used": used, "ticks": list(map(sum, zip(*rows))),
                "faults": int(re.search(r"pgmajfault (\d+)", Path("/proc/vmstat").read_text())[1]),
                "memory": dict(re.findall(r"Rss(Anon|File):\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())),
                "disk_free": shutil.disk_usage(Path(options.get("--data", "/tmp/x")).parent).free, "metrics": metrics()}) + "\n")


began = time.time()
sum_ = 0
for i in range(5_000_000):
    sum_ += i
(out / "loop").write_text(f"{4 * (time.time() - began):.2f}\n")
java = f"-XX:+EnableDynamicAgentLoading -Xlog:gc:file={out}/gc.log:timemillis {os.environ.get('WAYPOST_JAVA_OPTS', '')}"
process = subprocess.Popen(command, env={**os.environ, "WAYPOST_JAVA_OPTS": java}, stdout=(out / "log").open("a"), stderr=subprocess.STDOUT)
(out / "pid").write_text(f"{process.pid}\n")
threading.Thread(target=sample, daemon=True).start()
(out / "status").write_text(f"{process.wait()}\n")
