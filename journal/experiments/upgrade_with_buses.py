#!/usr/bin/env python3
"""Sends real bus traces through a rolling upgrade by kills, and compares the alerts with GEOS's.

    upgrade_with_buses.py OLD_LAUNCHER NEW_LAUNCHER WARSAW_BUSES_FOLDER PORT
"""
import csv
import gzip
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

old, new, data, port = sys.argv[1], sys.argv[2], Path(sys.argv[3]), sys.argv[4]
folder = Path(tempfile.mkdtemp())
env = dict(os.environ, WAYPOST_JAVA_OPTS="-Xmx1500m")


def run(*words: object) -> str:
    return subprocess.run([str(word) for word in words], env=env, check=True, stdout=subprocess.PIPE, text=True).stdout


def up(launcher: str, *more: object) -> None:
    run(launcher, "cluster", "up", "--dir", folder, "--port", port, *more)


def kill(node: int) -> None:
    os.kill(int((folder / f"node-{node}.pid").read_text()), signal.SIGKILL)


def await_healthy() -> None:
    for _ in range(120):
        done = subprocess.run([new, "cluster", "status", "--json"], env=env, capture_output=True, text=True)
        if done.stdout and json.loads(done.stdout)["healthy"]:
            return
        time.sleep(1)
    sys.exit("the cluster did not become healthy")


try:
    up(old, "--wait")
    for line in (folder / "env").read_text().splitlines():
        name, _, value = line.removeprefix("export ").partition("=")
        env[name] = value.strip("'\"")
    own = dict(env, WAYPOST_KEY=run(old, "operators", "create", "ztm", "--strict").strip())
    run(old, "zones", "import", data / "zones.geojson", "--operator", "ztm")
    rows = gzip.open(data / "positions.csv.gz", "rt").readlines()
    parts = iter([rows[len(rows) * i // 11:len(rows) * (i + 1) // 11] for i in range(11)])
    sender = subprocess.Popen([old, "send", "-", "--wait"], env=own, stdin=subprocess.PIPE, text=True)
    assert sender.stdin
    sender.stdin.writelines(next(parts))
    # A kill under the old release, the upgrade of each node by a kill, and a kill under the new one.
    for node, launcher in [(1, old), (0, new), (1, new), (2, new), (0, new)]:
        await_healthy()
        sender.stdin.writelines(next(parts))
        kill(node)
        sender.stdin.writelines(next(parts))
        up(launcher, "--only", node)
    sender.stdin.close()
    assert sender.wait() == 0
    await_healthy()

    either = {(fix["device"], fix["zone"], kind, str(int(fix["seq"]) + step))
              for fix in csv.DictReader((data / "near-edge.csv").open()) for kind in ("enter", "exit") for step in (0, 1)}
    alerts = [json.loads(line) for line in run(new, "alerts", "--operator", "ztm").splitlines()]
    ours = [(a["device"], a["zone"], a["type"], str(a["seq"])) for a in alerts]
    geos = [tuple(row) for row in csv.reader(gzip.open(data / "expected-strict.csv.gz", "rt"))][1:]
    saved = {(row["device"], row["seq"]) for row in csv.DictReader(run(new, "positions", "--operator", "ztm").splitlines())}
    lost = {(row["device"], row["seq"]) for row in csv.DictReader(rows)} - saved
    same = sorted(row for row in ours if row not in either) == sorted(row for row in geos if row not in either)
    print(f"{len(saved)} positions saved, {len(lost)} lost; {len(ours)} alerts, {len(geos)} by GEOS; the same away from edges: {same}")
    sys.exit(0 if same and not lost else 1)
finally:
    run(new, "cluster", "down", "--dir", folder)
    print(f"The nodes' folders are in {folder}")
