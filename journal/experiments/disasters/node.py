#!/usr/bin/env python3
"""Runs one node of a trial on its own machine, breaks it on a schedule, and records where its time goes.

    node.py LAUNCHER FOLDER OUT LISTEN JOIN ZERO [SECOND:WHAT[:JAVA OPTIONS]]...

ZERO is the Unix time at which the load begins. WHAT is start, kill, freeze, thaw, end, or profile with the number of seconds.
Java options stay in force for later starts, and $NODE_ARGS go to every start. report.py reads the record.
"""
import collections
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

launcher, folder, out, listen, join, zero, *steps = sys.argv[1:]
out, zero = Path(out), float(zero)
out.mkdir(parents=True, exist_ok=True)
GROUPS = [(name, re.compile(pattern)) for name, pattern in (
    ("judging", r"shard-\d+-a|shard-helper"), ("clients", "vert"), ("store", r"shard-\d+-(st|ch|in|sa)"), ("owner", r"shard-\d+-o"),
    ("raft", "^[0-9a-f]{8}|peers"), ("virtual", "ForkJoin"), ("collector", "GC Thr|G1 |VM Thr|^Z"), ("c1", "C1 Comp"), ("c2", "C2 Comp"), ("other", ""))]
node, options = None, ""


def metrics() -> dict[str, float]:
    try:
        key = Path(folder, "admin.key").read_text().strip()
        request = urllib.request.Request(f"http://{listen}/metrics", headers={"Authorization": f"Bearer {key}"})
        lines = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=1).read().decode().splitlines()
    except OSError:
        return {}
    return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line[:1] != "#" and "operator=" not in line)
            if re.match("waypost_(shard|positions|credit|engine_(devices|held)|visits_reviews_due)", name) and "bucket" not in name}


def sample() -> None:
    last: dict[str, int] = {}
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    with (out / "samples").open("w", buffering=1) as file:
        while True:
            time.sleep(2 - (time.time() - zero) % 2)
            used: collections.Counter[str] = collections.Counter()
            for task in Path(f"/proc/{node.pid if node else 0}/task").glob("*"):
                try:
                    name, nanos = (task / "comm").read_text(), int((task / "schedstat").read_text().split()[0])
                except OSError:
                    continue
                used[next(group for group, pattern in GROUPS if pattern.search(name))] += nanos - last.get(task.name, 0)
                last[task.name] = nanos
            rows = [list(map(int, row[1:9])) for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in own]
            faults = re.search(r"pgmajfault (\d+)", Path("/proc/vmstat").read_text())[1]
            file.write(json.dumps({"second": round(time.time() - zero), "used": used, "ticks": list(map(sum, zip(*rows))),
                                   "faults": int(faults), "metrics": metrics()}) + "\n")


def profiler(order: str) -> None:
    home = subprocess.check_output([launcher, "--java-home"], text=True).strip()
    subprocess.run([f"{home}/bin/jcmd", "-J-Xmx64m", str(node.pid), "JVMTI.agent_load", os.environ["ASPROF"], f'"{order}"'], stdout=subprocess.DEVNULL)


threading.Thread(target=sample, daemon=True).start()
for at, what, *more in sorted((step.split(":", 2) for step in steps), key=lambda step: float(step[0])):
    time.sleep(max(0, zero + float(at) - time.time()))
    with (out / "events").open("a") as events:
        events.write(f"{time.time() - zero:.1f} {what} {' '.join(more)} zero={zero}\n")
    if what == "start":
        options = more[0] if more else options
        java = f"-XX:+EnableDynamicAgentLoading -Xlog:gc:file={out}/gc{at}.log:timemillis {os.environ.get('WAYPOST_JAVA_OPTS', '')} {options}"
        node = subprocess.Popen([launcher, "node", "--data", folder, "--listen", listen, "--join", join, *os.environ.get("NODE_ARGS", "").split()],
                                env={**os.environ, "WAYPOST_JAVA_OPTS": java}, stdout=(out / "node.log").open("a"), stderr=subprocess.STDOUT)
    elif what == "profile":
        profiler("start,event=cpu,interval=10ms,threads")
        threading.Timer(float(more[0]), profiler, [f"stop,collapsed,total,threads,file={out}/stacks{at}.txt"]).start()
    else:
        node.send_signal({"freeze": signal.SIGSTOP, "thaw": signal.SIGCONT}.get(what, signal.SIGKILL))
        if what in ("kill", "end"):
            node.wait()
