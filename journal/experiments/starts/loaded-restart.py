#!/usr/bin/env python3
"""Kills one node under load and starts it again, and prints its phases and how late acknowledgements and alerts came.

    loaded-restart.py LAUNCHER FOLDER PORT SEED [JAVA OPTION]...

It has a quarter of the fleet in two shards on three cores, and the generator has a fourth. FOLDER keeps the seed's zones for the next run.
"""
import csv
import os
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

SCALE, KILL_S, LOAD_S = "0.25", 55, 95
launcher, folder, port, seed, *options = sys.argv[1:]
zones, data, timeline = Path(folder, f"zones-{seed}"), Path(folder, "data"), Path(folder, "timeline.csv")
cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
phases: list[str] = []


def start(data: Path) -> subprocess.Popen[str]:
    began, serving = time.monotonic(), threading.Event()
    phases.clear()
    node = subprocess.Popen(["taskset", "-c", ",".join(cores[:3]), launcher, "node", "--data", data, "--listen", f"127.0.0.1:{port}", "--initial-shards", "2"],
                            env={**os.environ, "WAYPOST_JAVA_OPTS": " ".join(["-Xms3g -Xmx5g", *options])}, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def follow() -> None:
        for line in node.stdout:
            for sign, phase in ("is serving", "serves"), ("its save", "save"), ("Now the owner", "owns"):
                if sign in line:
                    phases.append(f"{phase} {time.monotonic() - began:.1f}")
                    serving.set()
    threading.Thread(target=follow, daemon=True).start()
    serving.wait()
    time.sleep(1)
    return node


def bench(data: Path, on: list[str], *more: object) -> subprocess.Popen[str]:
    return subprocess.Popen(["taskset", "-c", ",".join(on), launcher, "bench", "day", "--scale", SCALE, "--seed", seed, "--url", f"http://127.0.0.1:{port}", *map(str, more)], text=True,
                            env={**os.environ, "WAYPOST_JAVA_OPTS": "-Xmx7g", "WAYPOST_KEY": (data / "admin.key").read_text().strip()}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


if not zones.exists():
    node = start(zones)
    loader = bench(zones, cores, "--start", time.strftime("%FT%TZ", time.gmtime(time.time() + 3600)))
    next(line for line in loader.stdout if line.startswith("Loaded"))
    loader.kill()
    while not (zones / "state/catalog/zones.index").exists():
        time.sleep(1)
    node.terminate()
    node.wait()
shutil.rmtree(data, ignore_errors=True)
subprocess.run(["cp", "-a", zones, data], check=True)
subprocess.run([launcher, "cluster", "override", "--data", data, "--confirm"], check=True, capture_output=True)
node = start(data)
load = bench(data, cores[3:4], "--no-zones", "--disturbed", "--warm-up", "10s", "--duration", f"{LOAD_S - 10}s", "--timeline", timeline)
try:
    for line in load.stdout:
        if line.startswith(f" {KILL_S // 10 * 10 - 10}- "):
            time.sleep(KILL_S % 10)
            node.kill()
            node.wait()
            time.sleep(1)
            node = start(data)
    print(line.rstrip()[-60:], end=" | ")
finally:
    node.kill()
    load.kill()
rows = list(csv.DictReader(timeline.open()))
print(", ".join(phases), "|", *(f"{kind} {max(float(r['max_ms']) for r in rows if r['kind'] == kind and span(int(r['second']))) / 1000:.1f}"
                                for span in (lambda s: s < 40, lambda s: s >= 40) for kind in ("acknowledgement", "prompt_alert", "gap_alert")))
